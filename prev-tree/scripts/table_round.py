"""One round of scripts/bench-table: how it shares the cores out, reaches each store, and runs the load."""

import argparse
import contextlib
import json
import os
import subprocess
import sys
import time
import tomllib
from collections.abc import Callable, Iterator, Sequence
from pathlib import Path
from typing import Any, NamedTuple

from peers import addresses, default_pool, one_valkey, pool_in_zones, valkey_cluster

ROOT = Path(__file__).resolve().parent.parent
CORES = sorted(os.sched_getaffinity(0))
NEW, VALKEY, REPLICATED, REDIS = "ppool", "valkey", "valkey+wait", "redis"
# Valkey with replicas and WAIT as it is shipped, without no-delay.c.
NAGLE = "valkey+wait+nagle"
# Stands for the binary that is measured and all older ones.
POOLS = "pools"
UNIFORM, ONE_KEY = {"kind": "uniform"}, {"kind": "hotspot", "keys": 1, "share": 1.0}
WARM_UP = {"seconds": 1}
ZONE_ROUND_TRIP_MS = 1

Json = dict[str, Any]
Figures = Iterator[tuple[str, float]]
Measure = Callable[["Round", str], Figures]


class Line(NamedTuple):
    """A line of the table."""

    title: str
    aim: str = ""
    worst: Callable[[list[float]], float] = min


class Row(NamedTuple):
    """What can be asked for by name: a measurement of some stores, which gives some lines."""

    measure: Measure
    stores: Sequence[str]
    lines: dict[str, Line]


def toml(value: object) -> str:
    if isinstance(value, dict):
        return "{" + ", ".join(f"{name} = {toml(item)}" for name, item in value.items()) + "}"
    return json.dumps(value)


def thousands(phase: Json) -> float:
    return float(phase["ops_per_s"]) / 1e3


class Round:
    """One run of each row. Rows that need the same search for goodput share it."""

    def __init__(self, options: argparse.Namespace, number: int) -> None:
        self.options, self.number = options, number
        self.figures: dict[tuple[str, str], float] = {}
        self.searches: dict[tuple[str, str, str], Json] = {}
        # A thin client's call costs the load about what it costs Valkey. With fewer cores, the load is what is measured.
        load, boxes = max(len(CORES) * 7 // 16, 1), max(len(CORES) * 5 // 32, 1)
        self.split = options.cores or (load, len(CORES) - load - boxes - 1, boxes)
        self.load_cores, self.store_cores = CORES[: self.split[0]], CORES[self.split[0] :]

    def serve(self, store: str, route: str, threads: int = 1) -> contextlib.AbstractContextManager[tuple[Path, int]]:
        """Starts a store. On the routes `default` and `zones`, Valkey has one primary, and else it is a cluster."""
        cores, distance_ms = self.store_cores, ZONE_ROUND_TRIP_MS if route == "zones" else 0
        if ppool := self.options.binaries.get(store):
            return pool_in_zones(ppool, cores, [0, distance_ms, distance_ms]) if distance_ms else default_pool(ppool, cores)
        if route in ["default", "zones"]:
            return one_valkey(cores, 0 if store == VALKEY else 2, distance_ms)
        primaries = len(cores) if store == VALKEY else len(cores) - self.split[2]
        return valkey_cluster(cores[:primaries], cores[primaries:], threads, nagle=store == NAGLE)

    @contextlib.contextmanager
    def target(self, store: str, route: str, threads: int) -> Iterator[list[object]]:
        """Starts the store unless `ppool bench` does, and gives the flags that lead there."""
        load, gateways, boxes = self.split
        own_pools: dict[str, list[object]] = {
            "cluster": ["--boxes", 24, "--cluster", *self.options.cluster_flags.split()],
            "nearest": ["--boxes", 24, "--gateways", 1],
            "three-boxes": ["--gateways", 1],
        }
        if route == "library":
            yield ["--boxes", 24]
        elif route in own_pools and store in self.options.binaries:
            cores = f"load={load},gateways={gateways},boxes={boxes}"
            yield [*own_pools[route], "--ppool", self.options.binaries[store], "--cores", cores]
        else:
            with self.serve(store, route, threads) as (nodes, port):
                flags = ["--cluster"] * (route in own_pools) + ["--wait"] * (store in [REPLICATED, NAGLE])
                yield ["--among-keys", "--redis", addresses([port]), "--nodes", nodes, "--cores", f"load={load}", *flags]

    def bench(
        self, name: str, store: str, workload: str, phases: Sequence[Json], *flags: object,
        program: Path | None = None, **changes: object,
    ) -> Json:  # fmt: skip
        """Runs a workload of workloads/ with other phases: each of them changes the file's last."""
        file = tomllib.loads((ROOT / "workloads" / f"{workload}.toml").read_text())
        last = file.pop("phase")[-1] | {"seconds": self.options.seconds}
        file |= {"keys": min(file["keys"], self.options.keys)} | changes
        tables = [file] + [last | phase for phase in phases]
        texts = ["".join(f"{field} = {toml(value)}\n" for field, value in table.items()) for table in tables]
        path = self.options.out / f"{name}.{store}.{self.number}.toml"
        path.write_text("[[phase]]\n".join(texts))

        began = time.time()
        command = [program or self.options.load, "bench", path, "--json", *map(str, flags)]
        done = subprocess.run(command, stdout=subprocess.PIPE, timeout=600, check=False)
        path.with_suffix(".json").write_bytes(done.stdout)
        if not self.options.brief:
            print(f"run {self.number}, {name} on {store}: {time.time() - began:.0f} s", file=sys.stderr)
        if done.returncode:
            raise RuntimeError(f"{name} exited with {done.returncode}")
        report: Json = json.loads(done.stdout)
        for phase in [phase for phase in report["phases"] if not phase["rate"]]:
            self.figures["failed", store] = self.figures.get(("failed", store), 0) + phase["errors"]
            self.note_highest("load", store, phase["roles"]["bench"]["busy_cores"] / report["threads"])
            if name != "disk":
                self.note_highest("stall", store, phase["longest_stall_ms"])
        return report

    def note_highest(self, figure: str, store: str, value: float) -> None:
        self.figures[figure, store] = max(self.figures.get((figure, store), 0), value)

    def by_route(
        self, name: str, store: str, route: str, workload: str, phases: Sequence[Json], *more: object,
        valkey_threads: int = 1, **changes: object,
    ) -> Json:  # fmt: skip
        # Each library can be run only by its own binary.
        program = self.options.binaries[store] if route == "library" else None
        with self.target(store, route, valkey_threads) as flags:
            return self.bench(f"{name}-{route}", store, workload, phases, *flags, *more, program=program, **changes)

    def search(self, store: str, route: str, workload: str = "onsale-wide") -> Json:
        """A warm-up, and then the search for goodput. Valkey has only cluster clients."""
        route = route if store in self.options.binaries else "cluster"
        if (key := (store, route, workload)) not in self.searches:
            self.searches[key] = self.by_route(workload, store, route, workload, [WARM_UP, {}], "--goodput")
        return self.searches[key]

    def at_share_of_goodput(
        self, name: str, store: str, route: str, share: float, phases: Sequence[Json], *flags: object
    ) -> Json:
        """The first second is a warm-up."""
        rate = round(share * self.search(store, route)["goodput"])
        if not rate:
            raise RuntimeError(f"{name} needs a goodput, and no rate held the limit")
        paced = [phase | {"rate": rate} for phase in [WARM_UP, *phases]]
        return self.by_route(name, store, route, "onsale-wide", paced, *flags)
