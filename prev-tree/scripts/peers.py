"""Starts and stops the stores that the benchmark scripts measure. Other projects' programs come from PATH."""

import contextlib
import json
import os
import socket
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import Protocol

SCRIPTS = Path(__file__).resolve().parent
SLOTS = 16384

Cores = Sequence[int]
# A running store: the list of its processes, and the port that clients dial.
Served = Iterator[tuple[Path, int]]


class Start(Protocol):
    def __call__(self, role: str, *command: object, cores: Cores = ()) -> None: ...


def confined(cores: Cores, *command: object) -> list[str]:
    return [*(["taskset", "-c", ",".join(map(str, cores))] if cores else []), *map(str, command)]


@contextlib.contextmanager
def processes(parent: Path = Path("/dev/shm")) -> Iterator[tuple[Path, Start]]:
    """Gives a nodes.json in a new directory and a way to start processes there, and removes both afterwards."""
    with tempfile.TemporaryDirectory(dir=parent, prefix="ppool-peer-") as directory:
        children: list[tuple[str, subprocess.Popen[bytes]]] = []
        nodes = Path(directory).resolve() / "nodes.json"

        def start(role: str, *command: object, cores: Cores = ()) -> None:
            quiet = {"PPOOL_LOG": "error"} | os.environ
            child = subprocess.Popen(confined(cores, *command), cwd=directory, stdout=subprocess.DEVNULL, env=quiet)
            children.append((role, child))
            nodes.write_text(json.dumps([{"role": role, "pid": child.pid} for role, child in children]))

        try:
            yield nodes, start
        finally:
            for role, child in reversed(children):
                # `ppool up` has nodes of its own to stop.
                (child.terminate if role == "up" else child.kill)()
            for _, child in children:
                child.wait()


def free_ports(count: int) -> list[int]:
    with contextlib.ExitStack() as stack:
        return [stack.enter_context(socket.create_server(("127.0.0.1", 0))).getsockname()[1] for _ in range(count)]


def wait_for(port: int, request: bytes, expected: bytes) -> bytes:
    for _ in range(300):
        with contextlib.suppress(OSError), socket.create_connection(("127.0.0.1", port), 5) as connection:
            connection.sendall(request)
            if expected in (reply := connection.recv(1 << 16)):
                return reply
        time.sleep(0.1)
    raise RuntimeError(f"the peer on port {port} did not come up")


def addresses(ports: Sequence[int]) -> str:
    return ",".join(f"127.0.0.1:{port}" for port in ports)


def command(port: int, line: str) -> None:
    wait_for(port, f"{line}\r\n".encode(), b"+OK")


def start_relay(start: Start, round_trip_ms: float, port: int, target: int, cores: Cores) -> None:
    start("relay", sys.executable, SCRIPTS / "relay.py", round_trip_ms, port, target, cores=cores)


@contextlib.contextmanager
def default_pool(ppool: Path, cores: Cores, parent: Path = Path("/dev/shm")) -> Served:
    """`ppool up` as a newcomer starts it."""
    with processes(parent) as (nodes, start):
        [port] = free_ports(1)
        start("up", ppool, "up", "--port", port, cores=cores)
        command(port, "SET ready 1")
        yield nodes.parent / "pool/nodes.json", port


@contextlib.contextmanager
def pool_in_zones(ppool: Path, cores: Cores, round_trips_ms: Sequence[float]) -> Served:
    """A box at each of these distances from the gateway, meta and the mender."""
    with processes() as (nodes, start):
        port, *ports = free_ports(1 + 2 * len(round_trips_ms))
        boxes = [(ms, own, far if ms else own) for ms, own, far in zip(round_trips_ms, ports[::2], ports[1::2])]

        def init(*words: str) -> None:
            subprocess.run([ppool, "init", *words], cwd=nodes.parent, capture_output=True, check=True, timeout=120)

        init("--write-only", "--volatile", *(addresses([dialled]) for _, _, dialled in boxes))
        for ms, own, dialled in boxes:
            places = ["--file", f"box{own}", "--listen", addresses([own]), "--advertise", addresses([dialled])]
            start("box", ppool, "box", "--populate", *places, cores=cores)
            if ms:
                start_relay(start, ms, dialled, own, cores)
        init()
        start("meta", ppool, "meta", cores=cores)
        start("mender", ppool, "mender", "--catalog", "catalog", cores=cores)
        start("gateway", ppool, "gateway", "--listen", addresses([port]), cores=cores)
        command(port, "SET ready 1")
        yield nodes, port


def valkey_command(port: int) -> list[object]:
    """With no persistence, and no limit on what a replica may lag."""
    return [
        "valkey-server", "--bind", "127.0.0.1", "--port", port, "--save", "", "--dbfilename", f"{port}.rdb",
        "--repl-diskless-sync-delay", 0, "--client-output-buffer-limit", "replica 0 0 0", "--latency-tracking", "no",
    ]  # fmt: skip


def without_nagle(directory: Path) -> list[str]:
    """Builds no-delay.c, and gives the words that run a command with it."""
    library = directory / "no-delay.so"
    subprocess.run(["cc", "-O2", "-shared", "-fPIC", "-o", library, SCRIPTS / "no-delay.c"], check=True)
    return ["env", f"LD_PRELOAD={library}"]


@contextlib.contextmanager
def one_valkey(cores: Cores, replicas: int = 0, round_trip_ms: float = 0) -> Served:
    with processes() as (nodes, start):
        port, *ports = free_ports(1 + 2 * replicas)
        start("primary", *valkey_command(port), cores=cores)
        prefix = without_nagle(nodes.parent)
        for own, relay in zip(ports[::2], ports[1::2]):
            if round_trip_ms:
                start_relay(start, round_trip_ms, relay, port, cores)
            follows = ["--replicaof", "127.0.0.1", relay if round_trip_ms else port]
            start("replica", *prefix, *valkey_command(own), *follows, cores=cores)
        command(port, "SET ready 1")
        wait_for(port, b"WAIT %d 1000\r\n" % replicas, b":%d" % replicas)
        yield nodes, port


@contextlib.contextmanager
def valkey_cluster(primary_cores: Cores, replica_cores: Cores = (), threads: int = 1, nagle: bool = False) -> Served:
    """Primaries of about so many threads, with a core for each. With `replica_cores`, two replicas of each share those."""
    count = max(len(primary_cores) // threads, 1)
    cores = [primary_cores[index::count] for index in range(count)]
    cores += [[replica_cores[index % len(replica_cores)]] for index in range(2 * count if replica_cores else 0)]
    all_ports = free_ports(2 * len(cores))
    ports, bus_ports = all_ports[: len(cores)], all_ports[len(cores) :]
    with processes() as (nodes, start):
        prefix = [] if nagle else without_nagle(nodes.parent)
        for index, (own_cores, port, bus_port) in enumerate(zip(cores, ports, bus_ports)):
            start(
                "primary" if index < count else "replica", *prefix, *valkey_command(port), "--io-threads", len(own_cores),
                "--cluster-enabled", "yes", "--cluster-port", bus_port, "--cluster-config-file", f"{port}.conf",
                cores=own_cores,
            )  # fmt: skip
        for index, port in enumerate(ports):
            command(port, f"CLUSTER SET-CONFIG-EPOCH {index + 1}")
        for index, port in enumerate(ports[:count]):
            command(port, f"CLUSTER ADDSLOTSRANGE {SLOTS * index // count} {SLOTS * (index + 1) // count - 1}")
        for index, port in enumerate(ports):
            # Gossip would take much longer to introduce them all.
            for other, bus_port in zip(ports[:index], bus_ports):
                command(port, f"CLUSTER MEET 127.0.0.1 {other} {bus_port}")
        for index, port in enumerate(ports[count:]):
            primary_id = wait_for(ports[index // 2], b"CLUSTER MYID\r\n", b"$40").split()[1].decode()
            command(port, f"CLUSTER REPLICATE {primary_id}")
        for port in ports:
            wait_for(port, b"CLUSTER INFO\r\n", b"cluster_state:ok")
        for port in ports[count:]:
            wait_for(port, b"INFO replication\r\n", b"master_link_status:up")
        yield nodes, ports[0]
