"""The other rows of scripts/bench-table: the library, skew, hot keys, a frozen box, a disk and rest."""

import contextlib
import json
import time
from pathlib import Path

from peers import Served, addresses, command, default_pool, free_ports, processes
from table_round import (
    NAGLE,
    ONE_KEY,
    POOLS,
    REDIS,
    REPLICATED,
    UNIFORM,
    VALKEY,
    WARM_UP,
    Figures,
    Json,
    Line,
    Round,
    Row,
    thousands,
)

CEILING = "ceiling"
ONE_KEY_LINES = {
    "gets": "spread gets, thousands a second",
    "get1": "gets of one key",
    "incr": "increments of one key",
    "incr8": "the same, 8 in flight each",
    "float": "`INCRBYFLOAT` of one key",
}


def routes(run: Round, store: str, *more: str) -> list[str]:
    """A figure's name begins with its route's first letter."""
    return ["nearest", "cluster", *more] if store in run.options.binaries else ["cluster"]


def onsale(run: Round, store: str) -> Figures:
    phases = [{"seconds": max(run.options.seconds, 2)}, {}]
    flags = ["--ceiling"] if store == CEILING else []
    report = run.bench("onsale", store, "onsale", phases, "--goodput", *flags, program=run.options.binaries.get(store))
    yield "onsale", report["goodput"] / 1e3
    yield "onsale-peak", thousands(report["probes"][0])


def by_key(run: Round, store: str) -> Figures:
    phases, flags = [WARM_UP | {"depth": 32}, {"depth": 32}], ["--mixed-pipelines", "--gateway-order", "key"]
    yield "by-key", thousands(run.by_route("by-key", store, "nearest", "onsale-wide", phases, *flags)["phases"][-1])


def peak(run: Round, store: str) -> Figures:
    yield "peak", thousands(run.search(store, "cluster")["probes"][0])


def nagle(run: Round, store: str) -> Figures:
    phases = [WARM_UP | {"rate": 20_000}, {"rate": 20_000}]
    yield "nagle", run.by_route("nagle", store, "cluster", "onsale-wide", phases)["phases"][-1]["write"]["p99_us"] / 1e3


def skew(run: Round, store: str) -> Figures:
    for route in routes(run, store, "library"):
        _, even, zipf = run.by_route("skew", store, route, "onsale-wide", [WARM_UP, {"popularity": UNIFORM}, {}])["phases"]
        yield f"{route[0]}-zipf", thousands(zipf)
        yield f"{route[0]}-even", thousands(even)


def contended(run: Round, store: str) -> Figures:
    phases: list[Json] = [{"popularity": UNIFORM}, {"popularity": ONE_KEY | {"share": 0.2}}]
    for route in routes(run, store):
        _, calm, hot = run.at_share_of_goodput("contended", store, route, 0.5, phases)["phases"]
        pairs = zip(hot["other_keys"], [calm["read"], calm["write"]])
        yield f"{route[0]}-other", max(beside["p99_us"] / alone["p99_us"] for beside, alone in pairs)


def one_key(run: Round, store: str) -> Figures:
    gets: Json = {"mix": {"get": 1}}
    increments: Json = {"mix": {"incr": 1}}
    phases = [gets | {"seconds": 0.5}, gets | {"popularity": UNIFORM}, gets, increments, increments | {"depth": 8}]
    for route in routes(run, store):
        _, *reports = run.by_route("one-key", store, route, "hot-key", phases)["phases"]
        reports += run.by_route("float", store, route, "hot-key", [increments], "--float-increments", preload=0)["phases"]
        for name, report in zip(ONE_KEY_LINES, reports):
            yield f"{route[0]}-{name}", thousands(report)


def frozen(run: Round, store: str) -> Figures:
    for route in routes(run, store):
        report = run.at_share_of_goodput("frozen", store, route, 0.7, [{"seconds": 4}], "--fault", "freeze@1.5+2")
        yield f"{route[0]}-frozen", report["phases"][-1]["worst_second_p99_us"] / 1e3


@contextlib.contextmanager
def synced_redis(parent: Path) -> Served:
    with processes(parent) as (nodes, start):
        [port] = free_ports(1)
        start("redis", "redis-server", "--bind", "127.0.0.1", "--port", port, "--appendonly", "yes", "--appendfsync", "always")
        command(port, "SET ready 1")
        yield nodes, port


def disk(run: Round, store: str) -> Figures:
    sets = {"mix": {"put": 1}, "popularity": UNIFORM, "value_bytes": [[64, 1]], "seconds": max(run.options.seconds, 2)}
    phases = [sets | WARM_UP, sets, sets | {"mix": {"get": 1, "put": 1}}]
    parent = run.options.disk
    with synced_redis(parent) if store == REDIS else default_pool(run.options.binaries[store], (), parent) as (_, port):
        report = run.bench("disk", store, "hot-key", phases, "--among-keys", "--redis", addresses([port]), servers=50, preload=0)
    yield "disk", thousands(report["phases"][1])
    yield "disk-get", report["phases"][2]["read"]["p99_us"] / 1e3


def idle(run: Round, store: str) -> Figures:
    with default_pool(run.options.binaries[store], (), run.options.disk) as (nodes, _):
        # The directory above lists `up` itself.
        pids = [node["pid"] for file in nodes.parent.parent.rglob("nodes.json") for node in json.loads(file.read_text())]
        files = [file for pid in pids for file in Path(f"/proc/{pid}/task").glob("*/schedstat")]
        readings = []
        for seconds in [2, 5]:
            time.sleep(seconds)
            readings.append({file: int(file.read_text().split()[0]) for file in files if file.exists()})
    yield "idle", sum(ran_ns - readings[0][file] for file, ran_ns in readings[1].items()) / 5e9


ROWS = {
    "onsale": Row(onsale, [POOLS, CEILING], {
        "onsale": Line("`onsale` through the library: goodput, thousands a second"),
        "onsale-peak": Line("the same in a closed loop"),
    }),
    "peak": Row(peak, [POOLS, VALKEY, REPLICATED], {"peak": Line("`onsale-wide`, cluster clients: the closed loop that begins the search")}),
    "nagle": Row(nagle, [REPLICATED, NAGLE], {"nagle": Line("the writes' p99 at 20,000 calls a second, ms", worst=max)}),
    "by-key": Row(by_key, [POOLS], {"by-key": Line("400 clients with 32 in flight, with `--order key`: thousands a second")}),
    "skew": Row(skew, [POOLS, VALKEY, REPLICATED], {
        f"{route[0]}-{name}": Line(f"closed loop, {route}, {keys}: thousands a second")
        for route in ["cluster clients", "nearest gateway", "library"]
        for name, keys in [("zipf", "Zipf 0.99"), ("even", "uniform keys")]
    }),
    "contended": Row(contended, [POOLS], {
        "c-other": Line("other keys' p99 while one key has a fifth of the calls, against none: cluster clients", "1.5", max),
        "n-other": Line("the same, nearest gateway", "1.5", max),
    }),
    "one-key": Row(one_key, [POOLS, VALKEY], {
        f"{route[0]}-{name}": Line(f"300 servers, {route}: {what}")
        for route in ["cluster clients", "nearest gateway"]
        for name, what in ONE_KEY_LINES.items()
    }),
    "frozen": Row(frozen, [POOLS], {
        "c-frozen": Line("a box frozen at 70% of goodput, cluster clients: the worst second's p99, ms", "4", max),
        "n-frozen": Line("the same, nearest gateway", "4", max),
    }),
    "disk": Row(disk, [POOLS, REDIS], {
        "disk": Line("`up`'s default pool on a disk: SETs of random keys from 50 clients, thousands a second"),
        "disk-get": Line("the p99 of gets among them, ms", worst=max),
    }),
    "idle": Row(idle, [POOLS], {"idle": Line("an idle pool: cores", "0.03", max)}),
}  # fmt: skip
