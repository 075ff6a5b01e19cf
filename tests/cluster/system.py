"""`fieldsum up`, as a user runs it."""

import os
import signal
import subprocess
from contextlib import suppress
from pathlib import Path

import psutil

from fieldsum.client import Client
from fieldsum.cluster.layout import roles
from fieldsum.config import load_config
from fieldsum.ports import free_ports
from tests.command import FIELDSUM
from tests.store.running import until

TOKEN = "the-token-of-a-test"


class System:
    def __init__(self, workload: Path, data: Path, *options: str) -> None:
        self.data, [self.port] = data, free_ports(1)
        self.command = [FIELDSUM, "up", workload, f"--data={data}", f"--port={self.port}", *options]
        self.client = Client(f"http://127.0.0.1:{self.port}", TOKEN, patience_s=120)
        self._output = data.with_suffix(".log")

    async def __aenter__(self):
        await self.start()
        return self

    async def __aexit__(self, *_):
        self.client.close()
        self.process.terminate()
        self.process.wait()

    async def start(self) -> None:
        with self._output.open("w") as output:
            self.process = subprocess.Popen(
                self.command,
                stdout=output,
                stderr=output,
                env=os.environ | {"FIELDSUM_TOKEN": TOKEN},
            )
        await until(lambda: "Running." in self.output or self.process.poll() is not None)
        assert self.process.poll() is None, self.output

    @property
    def output(self) -> str:
        return self._output.read_text()

    def groups(self) -> dict[str, int]:
        config = load_config(self.data / "fieldsum.toml")
        return {str(r): int((self.data / "run" / f"{r}.pid").read_text()) for r in roles(config)}

    def kill(self, *groups: int) -> None:
        for group in groups:
            with suppress(ProcessLookupError):
                os.killpg(group, signal.SIGKILL)


def living(groups) -> list[psutil.Process]:
    found = []
    for process in psutil.process_iter():
        with suppress(psutil.Error, ProcessLookupError):
            if os.getpgid(process.pid) in groups and process.status() != psutil.STATUS_ZOMBIE:
                found.append(process)
    return found
