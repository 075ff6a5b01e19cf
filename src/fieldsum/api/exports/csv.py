"""CSV, in which a refusal is a line with empty numbers and a reason."""

import csv
import io
from collections.abc import Sequence

from fieldsum.api.exports.series import Series, iso
from fieldsum.api.exports.tables import COLUMNS
from fieldsum.site import Site


def write(_: Site, series: Sequence[Series]) -> bytes:
    text = io.StringIO()
    writer = csv.writer(text)
    writer.writerow(COLUMNS)
    for one in series:
        for cells in one.lines():
            writer.writerows([iso(line[column]) for column in COLUMNS] for line in cells)
    return text.getvalue().encode()
