"""What one machine of `bench-machines` measures: its time, its bytes, and the traces of its failed calls."""

import collections
import contextlib
import os
import re
import statistics
import subprocess
import time
import urllib.request
from pathlib import Path

TICKS_PER_S = os.sysconf("SC_CLK_TCK")
HOTTEST_KEYS = 20


def processor():
    return re.search(r"model name\s*: (.*)", Path("/proc/cpuinfo").read_text())[1]


def machine():
    """The seconds that its processors have spent in each state, and the TCP segments that it has sent."""
    user, nice, system, idle, disk, hard, soft, stolen = map(int, Path("/proc/stat").read_text().split()[1:9])
    ticks = {"busy": user + nice + system + hard + soft, "idle": idle, "disk": disk, "stolen": stolen}
    names, counts = (line.split() for line in Path("/proc/net/snmp").read_text().splitlines() if line.startswith("Tcp:"))
    tcp = dict(zip(names, counts))
    segments = {"segments": int(tcp["OutSegs"]), "resent": int(tcp["RetransSegs"])}
    return {name: count / TICKS_PER_S for name, count in ticks.items()} | segments


def threads(children):
    """The seconds of each child's threads, in user mode and in the kernel."""
    seconds = {}
    for pid, name in children.items():
        with contextlib.suppress(OSError):
            for task in Path(f"/proc/{pid}/task").iterdir():
                ticks = (task / "stat").read_text().rpartition(")")[2].split()[11:13]
                seconds[name, task.name] = [int(count) / TICKS_PER_S for count in ticks]
    return seconds


def sockets(children):
    """The kernel's figures for each child's connections. A gateway's clients are told from its boxes."""
    listing = subprocess.run(["ss", "-tinpHOa"], capture_output=True, text=True).stdout
    rows = [line.split() for line in listing.splitlines()]
    listening = {row[3] for row in rows if row[0] == "LISTEN"}
    found = {}
    for row in rows:
        line = " ".join(row)
        figures = dict(re.findall(r"\b(pid|rtt|bytes_acked|bytes_received)[:=]([\d.]+)", line))
        if row[0] == "ESTAB" and (name := children.get(int(figures.get("pid", 0)))):
            side = f"{name} {'accepted' if row[3] in listening else 'dialled'}"
            found[side, row[3], row[4]] = [float(figures.get(what, 0)) for what in ["bytes_acked", "bytes_received", "rtt"]]
    return found


def gateway_counters(address):
    if not address:
        return {}
    try:
        with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(f"http://{address}/metrics", timeout=2) as page:
            text = page.read().decode()
    except OSError:
        return {}
    return {name: float(count) for name, count in re.findall(r"^ppool_(\w+_total\S*) (\S+)$", text, re.M)}


def sleep_until(moment):
    time.sleep(max(moment - time.time(), 0))


def measure(children, begin, seconds, metrics_address):
    """Rates between those times. It ends a little early, while the load still has its connections."""

    def read():
        return time.time(), machine(), threads(children), sockets(children), gateway_counters(metrics_address)

    sleep_until(begin)
    began, first, threads_before, sockets_before, counters_before = read()
    stolen, last = [], first
    for second in range(1, seconds):
        sleep_until(begin + second)
        now = machine()
        stolen.append(round(100 * (now["stolen"] - last["stolen"]) / os.cpu_count()))
        last = now
    sleep_until(begin + seconds - 0.4)
    ended, last, threads_after, sockets_after, counters_after = read()

    def rate(after, before):
        return round((after - before) / (ended - began), 3)

    cores = collections.defaultdict(lambda: {"user": 0, "kernel": 0, "busiest_thread": 0})
    for (name, thread), spent in threads_after.items():
        user, kernel = map(rate, spent, threads_before.get((name, thread), [0, 0]))
        cores[name]["user"] += user
        cores[name]["kernel"] += kernel
        cores[name]["busiest_thread"] = max(cores[name]["busiest_thread"], user + kernel)
    sides = collections.defaultdict(list)
    for link, (sent, received, round_trip) in sockets_after.items():
        before = sockets_before.get(link, [0, 0])
        sides[link[0]].append((rate(sent, before[0]), rate(received, before[1]), round_trip))
    links = {}
    for side, figures in sides.items():
        sent, received, round_trips = zip(*figures)
        links[side] = {"sent": round(sum(sent)), "received": round(sum(received)), "round_trip_ms": statistics.median(round_trips)}
    return {
        "machine": {name: rate(last[name], first[name]) for name in first},
        "stolen_percent_by_second": stolen,
        "cores": cores,
        "links": links,
        "gateway": {name: rate(count, counters_before.get(name, 0)) for name, count in counters_after.items() if count},
    }


def traces(lines):
    """Counts a log's lines on failed calls by their words, and the failed calls by their keys."""
    places, keys = collections.Counter(), collections.Counter()
    for line in lines:
        if text := line.partition("failed_call: ")[2]:
            keys.update(re.findall(r"of key (\d+)", text))
            places[re.sub(r"\d+(\.\d+)?", "N", text.strip())] += 1
    return {"places": places, "keys": dict(keys.most_common(HOTTEST_KEYS))}
