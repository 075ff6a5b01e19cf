"""The post between field hosts, over real sockets."""

import signal
import subprocess
import sys
import time

from fieldsum.config import Address
from fieldsum.ports import free_ports
from fieldsum.sim.live.post import Post

LETTERS = 1100
"""More than an inbox holds before it stops reading its socket."""
READER = """
import sys
from fieldsum.config import Address
from fieldsum.sim.live.post import Post

post = Post([Address(port=int(port)) for port in sys.argv[1:]], 1, [0], b"secret")
print(next(post.receive(60)).decode(), flush=True)
input()
while list(post.receive(0.1)):
    pass
"""


def test_a_host_survives_waking_to_a_backlog_from_a_neighbour_that_hung_up():
    ports = free_ports(2)
    command = [sys.executable, "-c", READER, *map(str, ports)]
    post = Post([Address(port=port) for port in ports], 0, [1], b"secret")
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as reader:
        try:
            post.send({1: b"hello"})
            assert reader.stdout.readline() == b"hello\n"
            reader.send_signal(signal.SIGSTOP)
            # Heartbeats, if there were any, would lie both before and after the backlog.
            time.sleep(2.2)
            for _ in range(LETTERS):
                post.send({1: b"x"})
            time.sleep(2.2)
        finally:
            post.close()
            reader.send_signal(signal.SIGCONT)
        time.sleep(0.3)
        reader.communicate(b"\n")
    assert reader.returncode == 0
