"""`fieldsum replay`."""

import time
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from fieldsum import native

if TYPE_CHECKING:
    from rich.console import Console

    from fieldsum.sim.replay import Replay

WORTH_COMPILING = 300_000
"""Sensor-rounds. From here on compiling saves more time than it takes: journal/replay-speed.md."""


def replay(
    workload: Annotated[Path, typer.Argument(help="A folder of site/, world/ and queries.json.")],
    record: Annotated[Path | None, typer.Option(help="Write the record to this folder.")] = None,
    cores: Annotated[int, typer.Option(min=1, help="Split the field; the record is the same.")] = 1,
) -> None:
    """Run a workload on a virtual clock. One seed gives one record."""
    from rich.console import Console
    from rich.progress import MofNCompleteColumn, Progress
    from threadpoolctl import threadpool_limits

    from fieldsum.disk import replace_file
    from fieldsum.sim.memory import collect_garbage_rarely
    from fieldsum.sim.workload import load_workload

    started_s = time.monotonic()
    collect_garbage_rarely()
    console = Console(stderr=True)
    columns = *Progress.get_default_columns(), MofNCompleteColumn()
    progress = Progress(*columns, console=console, transient=True, disable=not console.is_terminal)
    # The matrices are small, so more BLAS threads only spin, and their sums vary in the last bit.
    with threadpool_limits(1), progress:
        task = progress.add_task("Planning", total=None)
        loaded = load_workload(workload)
        if record:
            # Find out now, not after the run, if the folder cannot be written.
            replace_file(record / "answers.jsonl", b"")
        if loaded.site.sensor_count * loaded.world.rounds >= WORTH_COMPILING:
            _compile(console)
        native.use_if_built()
        from fieldsum.sim.replay import Replay

        run = Replay(loaded, cores=cores)
        progress.update(task, description="Rounds", total=loaded.world.rounds)
        run.run(lambda _: progress.advance(task))
        if record:
            progress.update(task, description="Writing the record")
            run.write_record(record)
    typer.echo(
        f"{loaded.site.name}: {loaded.site.sensor_count:,} sensors, {loaded.world.rounds} rounds, "
        f"replayed in {time.monotonic() - started_s:.0f} s"
    )
    _summarise(run)
    if record:
        typer.echo(f"  record    {record}")


def _compile(console: "Console") -> None:
    if not native.is_built():
        console.print(native.build(), markup=False)


def _summarise(run: "Replay") -> None:
    import numpy as np

    counts, years = run.engine.statuses, run.radio.battery_years
    statuses = ", ".join(f"{counts[status]:,} {status}" for status in ("ok", "degraded", "refused"))
    typer.echo(
        f"  answers   {statuses}\n"
        f"  messages  {run.radio.messages_per_hour:.1f} a sensor-hour\n"
        f"  battery   {years.min():.1f} years for the first (sensor {years.argmin()}), "
        f"{np.median(years):.1f} for the median"
    )
