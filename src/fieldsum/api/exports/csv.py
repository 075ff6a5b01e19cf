"""CSV, in which a refusal is a line with empty numbers and a reason.

One table has its own columns. Several queries share those of `tables.COLUMNS`.
"""

import csv
import io
from collections.abc import Sequence

from fieldsum.api.exports.series import Series, iso
from fieldsum.api.exports.tables import COLUMNS, wide_lines
from fieldsum.site import Site
from fieldsum.site.files import inert


def write(_: Site, series: Sequence[Series]) -> bytes:
    text = io.StringIO()
    writer = csv.writer(text)
    if len({one.query.name for one in series}) == 1 and all(one.is_table for one in series):
        lines = [line for one in series for row in one.rows for line in wide_lines(row)]
        columns = list(
            dict.fromkeys(name for line in sorted(lines, key=len, reverse=True) for name in line)
        )
        writer.writerows(
            [
                map(inert, columns),
                *([inert(iso(line.get(name))) for name in columns] for line in lines),
            ]
        )
        return text.getvalue().encode()
    writer.writerow(COLUMNS)
    for one in series:
        for cells in one.lines():
            writer.writerows([inert(iso(line[column])) for column in COLUMNS] for line in cells)
    return text.getvalue().encode()
