"""The rows of scripts/bench-table that hold gateways to their aims against Valkey."""

import csv
import socket
import statistics
import subprocess
import time

from peers import addresses, confined, pool_in_zones
from table_round import (
    POOLS,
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

# So long that all else in a call's time is lost in the rounding.
LONG_ROUND_TRIP_MS = 20
# Few shards with I/O threads get fuller pipelines than many with one thread. The best of these counts.
VALKEY_THREADS = [1, 3, 6]
SMALL = {"popularity": UNIFORM, "value_bytes": [[64, 1]], "depth": 1}


def goodput(figure: str, route: str, workload: str, line: Line) -> Row:
    def measure(run: Round, store: str) -> Figures:
        yield figure, run.search(store, route, workload)["goodput"] / 1e3

    return Row(measure, [POOLS, VALKEY, REPLICATED], {figure: line})


def pipelines(run: Round, store: str) -> Figures:
    def rate(*flags: str, threads: int = 1) -> float:
        phases = [WARM_UP | {"depth": 32}, {"depth": 32}]
        report = run.by_route(f"pipelines{threads}", store, "nearest", "onsale-wide", phases, *flags, valkey_threads=threads)
        return thousands(report["phases"][-1])

    is_pool = store in run.options.binaries
    yield "pipelines", rate("--mixed-pipelines") if is_pool else max(rate(threads=count) for count in VALKEY_THREADS)


def lone(run: Round, store: str) -> Figures:
    one: Json = {"popularity": UNIFORM, "depth": 1}
    phases = [one | WARM_UP, one | {"mix": {"get": 1}}, one | {"mix": {"put": 1}}]
    routes = {"": "default", "-threads": "three-boxes"} if store in run.options.binaries else {"": "default"}
    for suffix, route in routes.items():
        _, gets, sets = run.by_route("lone", store, route, "onsale-wide", phases, servers=1, keys=10_000)["phases"]
        yield f"get{suffix}", gets["read"]["p50_us"]
        yield f"set{suffix}", sets["write"]["p50_us"]


def trips(run: Round, store: str) -> Figures:
    """Puts every box far away, and divides the pipeline's time by that distance."""
    with (
        pool_in_zones(run.options.binaries[store], run.store_cores, [LONG_ROUND_TRIP_MS] * 3) as (_, port),
        socket.create_connection(("127.0.0.1", port), 30) as connection,
    ):
        replies = connection.makefile("rb")

        def timed_ms(commands: list[bytes], reply: list[bytes]) -> float:
            began = time.perf_counter()
            connection.sendall(b"".join(commands))
            for expected in reply * len(commands):
                if (line := replies.readline().strip()) != expected:
                    raise RuntimeError(f"a pipeline got {line!r} for {expected!r}")
            return (time.perf_counter() - began) * 1e3

        times_ms = []
        for turn in range(7):
            keys = [b"seat:%d:%d" % (turn, index) for index in range(10)]
            times_ms.append(timed_ms([b"SET %s %d\r\n" % (key, turn) for key in keys], [b"+OK"]))
            timed_ms([b"GET %s\r\n" % key for key in keys], [b"$1", b"%d" % turn])
    yield "trips", statistics.median(times_ms) / LONG_ROUND_TRIP_MS


def purchases_a_second(run: Round, store: str, route: str, clients: int) -> float:
    # Longer than a call's deadline, so that a store that collapses has done so.
    phases = [{"seconds": max(run.options.seconds, 3)}] * 2
    report = run.by_route(f"purchases{clients}", store, route, "purchases", phases, servers=clients)
    return float(report["phases"][-1]["ops_per_s"])


def purchases(run: Round, store: str) -> Figures:
    yield "buy16", purchases_a_second(run, store, "default", 16)
    yield "buy256", purchases_a_second(run, store, "default", 256)
    if store in run.options.binaries:
        yield "buy-threads", purchases_a_second(run, store, "three-boxes", 256)


def zones(run: Round, store: str) -> Figures:
    yield "zones", purchases_a_second(run, store, "zones", 1024)


def output(run: Round, *command: object) -> str:
    done = subprocess.run(confined(run.load_cores, *command), capture_output=True, text=True, check=True, timeout=120)
    return done.stdout.strip()


def redis_benchmark(run: Round, port: int, clients: int, *words: object) -> tuple[float, int]:
    """The calls a second, and how many were made in all. It takes no duration, so runs grow until one is long enough."""
    calls, total = 100, 0
    while True:
        lines = output(run, "redis-benchmark", "-p", port, "--csv", "-c", clients, "-n", calls, *words).splitlines()
        rate, total = float(next(csv.reader(lines[-1:]))[1]), total + calls
        if calls / rate >= run.options.seconds / 2:
            return rate, total
        calls *= 4


def long_scripts(run: Round, store: str) -> Figures:
    """Like a job queue's, each script has much code that a call does not reach."""
    rates = {}
    with run.serve(store, "default") as (_, port):
        for kilobytes in [0, 9, 40]:
            cases = ""
            while len(cases) < kilobytes * 1000:
                cases += f"if ARGV[1] == '{len(cases)}' then return redis.call('INCRBY', KEYS[1], {len(cases)}) end\n"
            script = f"if ARGV[1] then\n{cases}end\nreturn redis.call('INCR', KEYS[1])"
            digest, key = output(run, "redis-cli", "-p", port, "SCRIPT", "LOAD", script), f"count:{kilobytes}"
            rates[kilobytes], calls = redis_benchmark(run, port, 8, "EVALSHA", digest, 1, key)
            if (count := output(run, "redis-cli", "-p", port, "GET", key)) != str(calls):
                raise RuntimeError(f"{calls} calls of a script counted to {count}")
    yield "script9", rates[9] / rates[0]
    yield "script40", rates[40] / rates[0]


def killed(run: Round, store: str) -> Figures:
    report = run.at_share_of_goodput("killed", store, "cluster", 0.7, [{"seconds": 5}], "--fault", "kill-gateway@1.5")
    yield "killed", report["phases"][-1]["worst_second_reached_p99_us"] / 1e3
    yield "again", report["served_again_after_s"]


def agreement(run: Round, store: str) -> Figures:
    """Both loads have one thread, 50 clients with one call in flight, and 10,000 keys of 64 bytes."""
    phases = [SMALL | {"mix": {"put": 1}}, SMALL | {"mix": {"get": 1}}]
    with run.serve(store, "default") as (_, port):
        flags = ["--among-keys", "--redis", addresses([port]), "--cores", "load=1"]
        ours = run.bench("agreement", store, "onsale-wide", phases, *flags, servers=50, keys=10_000)["phases"]
        for name, phase in zip(["set", "get"], ours):
            rate, _ = redis_benchmark(run, port, 50, "-r", 10_000, "-d", 64, "-t", name)
            yield f"agree-{name}", rate / phase["ops_per_s"]


ROWS = {
    "cluster": goodput("cluster", "cluster", "onsale-wide", Line("`onsale-wide`, cluster clients: goodput, thousands a second", "Valkey's")),
    "holds": goodput("holds", "cluster", "onsale-holds", Line("`onsale-holds`, cluster clients", "Valkey's")),
    "nearest": goodput("nearest", "nearest", "onsale-wide", Line("`onsale-wide`, plain clients on the nearest gateway", "0.9 of Valkey's")),
    "nearest-holds": goodput("nearest-holds", "nearest", "onsale-holds", Line("`onsale-holds`, plain clients", "0.9 of Valkey's")),
    "pipelines": Row(pipelines, [POOLS, VALKEY, REPLICATED], {
        "pipelines": Line("400 clients with 32 in flight, in Redis's order: thousands a second", "1.2 of Valkey's, 2 of it with `WAIT`"),
    }),
    "lone": Row(lone, [POOLS, VALKEY, REPLICATED], {
        "get": Line("one call at a time, `up`'s defaults: the median GET, µs", "55", max),
        "set": Line("the median SET", "90", max),
        "get-threads": Line("the median GET, with a thread on each core", "55", max),
        "set-threads": Line("the median SET, with a thread on each core", "90", max),
    }),
    "trips": Row(trips, [POOLS], {"trips": Line("a pipeline of ten SETs: round trips to the boxes", "12", max)}),
    "purchases": Row(purchases, [POOLS, VALKEY, REPLICATED], {
        "buy16": Line("`purchases` a second, `up`'s defaults, 16 clients", "11,000"),
        "buy256": Line("the same, 256 clients", "11,000"),
        "buy-threads": Line("the same, with a thread on each core", "Valkey's with `WAIT`"),
    }),
    "zones": Row(zones, [POOLS, REPLICATED], {"zones": Line("`purchases` a second, 1 ms between zones, 1,024 clients", "5,000")}),
    "scripts": Row(long_scripts, [POOLS, VALKEY], {
        "script9": Line("calls of a script of 9 KB, against a short one", "0.5"),
        "script40": Line("the same, 40 KB", "0.5"),
    }),
    "killed": Row(killed, [POOLS], {
        "killed": Line("a gateway killed at 70% of goodput: the others' worst second's p99, ms", "4", max),
        "again": Line("seconds until its slots are served again", "2", max),
    }),
    "agreement": Row(agreement, [POOLS, VALKEY], {
        "agree-set": Line("`redis-benchmark`'s rate against our load's: SET", "1"),
        "agree-get": Line("the same, GET", "1"),
    }),
}  # fmt: skip
