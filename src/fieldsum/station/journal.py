"""A base's own disk: deliveries that the store has yet to confirm, and what it needs to restart."""

import sqlite3
import time
import zlib
from collections.abc import Iterator, Sequence
from contextlib import closing, contextmanager, suppress
from pathlib import Path

import structlog

from fieldsum.disk import DiskError, sync_folder
from fieldsum.errors import FieldsumError
from fieldsum.formats import FORMATS, refuse_newer
from fieldsum.protocol.backhaul import Delivery, DeliveryError

log = structlog.get_logger()

_SEAL_BYTES = 4
_SCHEMA = """
PRAGMA journal_mode = WAL;
PRAGMA synchronous = FULL;
CREATE TABLE IF NOT EXISTS deliveries (number INTEGER PRIMARY KEY AUTOINCREMENT, data BLOB);
CREATE TABLE IF NOT EXISTS setup (data BLOB);
CREATE TABLE IF NOT EXISTS checkpoints (data BLOB);
"""


class JournalError(FieldsumError):
    """The journal cannot be read or written. What it held is still there."""


def journal_path(folder: Path) -> Path:
    """Each format has a file of its own, so an older journal is kept, and never misread."""
    for path in folder.glob("journal-v*.db"):
        if (version := path.stem.removeprefix("journal-v")).isdigit():
            refuse_newer({"deliveries": int(version)}, path)
    return folder / f"journal-v{FORMATS['deliveries']}.db"


class Journal:
    """Every method that writes has it on disk when it returns."""

    def __init__(self, path: Path) -> None:
        self._path = path
        self.checkpoints = _Checkpoints(self)
        try:
            path.parent.mkdir(parents=True, exist_ok=True)
            with self._guarded():
                self._database = _open(path) or self._start_afresh()
            sync_folder(path.parent)
        except OSError as error:
            raise DiskError(path, error) from None

    def close(self) -> None:
        self._database.close()

    def add(self, delivery: Delivery) -> None:
        self._run("INSERT INTO deliveries (data) VALUES (?)", _sealed(delivery.encode()))

    def unconfirmed(self, after: int, limit: int) -> dict[int, Delivery]:
        """The oldest deliveries, by their numbers."""
        found: dict[int, Delivery] = {}
        for number, data in self._sound_rows("deliveries", after):
            try:
                found[number] = Delivery.decode(data)
            except DeliveryError as error:
                log.error("a row of the journal cannot be read", row=number, why=str(error))
            if len(found) == limit:
                break
        return found

    def forget(self, through: int) -> None:
        self._run("DELETE FROM deliveries WHERE number <= ?", through)

    def keep_setup(self, parts: Sequence[bytes]) -> None:
        """Replace all the parts at once."""
        rows = ", ".join(f"({number}, ?)" for number in range(len(parts)))
        self._run(f"REPLACE INTO setup (rowid, data) VALUES {rows}", *map(_sealed, parts))

    def setup(self) -> list[bytes]:
        """The parts that were last kept, less any that are damaged."""
        return [data for _, data in self._sound_rows("setup")]

    def _run(self, statement: str, *values: int | bytes) -> None:
        with self._guarded():
            self._database.execute(statement, values)

    def _sound_rows(self, table: str, after: int = -1) -> Iterator[tuple[int, bytes]]:
        """A damaged delivery is as if never heard. The setup comes again from the store."""
        query = f"SELECT rowid, data FROM {table} WHERE rowid > ? ORDER BY rowid"
        with self._guarded(), closing(self._database.execute(query, (after,))) as rows:
            for number, sealed in rows:
                if isinstance(sealed, bytes) and sealed == _sealed(data := sealed[:-_SEAL_BYTES]):
                    yield number, data
                else:
                    log.error("a row of the journal is damaged", table=table, row=number)

    @contextmanager
    def _guarded(self) -> Iterator[None]:
        try:
            yield
        except sqlite3.Error as error:
            raise JournalError(f"{self._path}: {error}") from None

    def _start_afresh(self) -> sqlite3.Connection:
        """A base that stayed down over a damaged journal would lose every later round too."""
        aside = self._path.with_name(f"damaged-{time.time_ns()}")
        aside.mkdir()
        for file in self._path.parent.glob(f"{self._path.name}*"):
            file.rename(aside / file.name)
        log.error("the journal is damaged, and was set aside", moved_to=str(aside))
        if database := _open(self._path):
            return database
        raise JournalError(f"{self._path}: even a new journal is damaged")


class _Checkpoints:
    """The `Shelf` in a journal."""

    def __init__(self, journal: Journal) -> None:
        self._journal = journal

    def __setitem__(self, place: int, record: bytes) -> None:
        self._journal._run(
            "REPLACE INTO checkpoints (rowid, data) VALUES (?, ?)", place, _sealed(record)
        )

    def values(self) -> Iterator[bytes]:
        """Yield those that can be read: a base can start without any."""
        with suppress(JournalError):
            yield from (record for _, record in self._journal._sound_rows("checkpoints"))


def _sealed(data: bytes) -> bytes:
    """SQLite does not notice a flipped bit inside a value, and it would pass for a true reading."""
    return data + zlib.crc32(data, 1).to_bytes(_SEAL_BYTES)


def _open(path: Path) -> sqlite3.Connection | None:
    """None if the file is damaged."""
    database = sqlite3.connect(path, isolation_level=None)
    try:
        database.executescript(_SCHEMA)
        if database.execute("PRAGMA quick_check").fetchone() == ("ok",):
            return database
    except sqlite3.DatabaseError as error:
        if error.sqlite_errorcode & 0xFF not in (sqlite3.SQLITE_CORRUPT, sqlite3.SQLITE_NOTADB):
            raise
    database.close()
    return None
