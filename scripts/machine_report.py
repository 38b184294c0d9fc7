#!/usr/bin/env python3
"""Says where the time of a run of `bench-machines` went. Give it the keeper's reports: machine_report.py FILE.json.gz .."""

import collections
import gzip
import json
import math
import statistics
import sys

NAMED_MAX = 3
TRACES_MAX = 12


def spread(seconds):
    """When half of the machines had finished, 90% of them, and the last."""
    ordered = sorted(seconds)
    return " / ".join(f"{ordered[math.ceil(share * len(ordered)) - 1]:.2f}" for share in [0.5, 0.9, 1])


def total(counts):
    return sum(map(collections.Counter, counts), collections.Counter())


def listed(counts):
    return ", ".join(f"{name} {count:,.0f}" for name, count in counts.items()) or "none"


def measured(report):
    return report["bench"]["phases"][-1]


def stolen_percent(report):
    return 100 * report["machine"]["stolen"] / report["processors"]


def time_shares(report):
    """In percent of the machine's core time. Sending is all that our processes do not do in user mode."""
    computing = sum(cores["user"] for cores in report["cores"].values())
    machine = report["machine"]
    cores = {"computing": computing, "sending": machine["busy"] - computing, "waiting": machine["idle"]}
    cores |= {"on disk": machine["disk"], "stolen": machine["stolen"]}
    return {name: 100 * count / report["processors"] for name, count in cores.items()}


def calls(loads):
    phases = [measured(report) for report in loads.values()]
    rate = sum(phase["ops_per_s"] for phase in phases)
    every_phase = [phase for report in loads.values() for phase in report["bench"]["phases"]]
    wrong = sum(report["bench"]["wrong"] for report in loads.values())
    failed = total(phase["error_kinds"] for phase in every_phase)
    yield f"{rate / 1e3:.0f} thousand a second from {len(loads)} machines; failed: {listed(failed)}; wrong: {wrong}"
    for kind in ["read", "write"]:
        p50, p99 = (statistics.median(phase[kind][at] for phase in phases) / 1e3 for at in ["p50_us", "p99_us"])
        worst = max(phase[kind]["p99_us"] for phase in phases) / 1e3
        yield f"{kind}s of the median machine, ms: p50 {p50:.0f}, p99 {p99:.0f} (worst machine {worst:.0f})"
    if round_trips := [report["bench"]["round_trip"]["p50_us"] for report in loads.values() if "round_trip" in report["bench"]]:
        yield f"idle round trip: {statistics.median(round_trips) / 1e3:.2f} ms"
    series = [[second for phase in report["bench"]["phases"] for second in phase["series"]] for report in loads.values()]
    yield "thousands in each second: " + " ".join(f"{sum(one['ops'] for one in second) / 1e3:.0f}" for second in zip(*series))
    if failed:
        yield "failed, by the second of sending: " + " ".join(str(sum(one["errors"] for one in second)) for second in zip(*series))
    yield f"seconds for 100,000 calls: {spread(1e5 / max(phase['ops_per_s'], 1) for phase in phases)}"
    last = sorted(loads, key=lambda name: measured(loads[name])["ops_per_s"])[:NAMED_MAX]
    words = [f"{name} at {measured(loads[name])['ops_per_s']:.0f} a second, {stolen_percent(loads[name]):.0f}% stolen" for name in last]
    yield "the last: " + "; ".join(words)
    if counts := total(phase["counts"] for phase in phases):
        yield "for 1,000 calls: " + ", ".join(f"{name} {1e3 * count / rate / phases[0]['seconds']:.4g}" for name, count in counts.items())


def role_time(role, machines):
    shares = total(map(time_shares, machines.values()))
    yield f"{role} machines, % of core time: {listed({name: share / len(machines) for name, share in shares.items()})}"
    most_stolen = sorted(machines, key=lambda name: -stolen_percent(machines[name]))[:NAMED_MAX]
    yield "  most stolen, %: " + listed({name: stolen_percent(machines[name]) for name in most_stolen})
    for process in sorted({process for report in machines.values() for process in report["cores"]}):
        cores = {name: report["cores"][process] for name, report in machines.items() if process in report["cores"]}
        mean = statistics.mean(one["user"] + one["kernel"] for one in cores.values())
        busiest = max(cores, key=lambda name: cores[name]["busiest_thread"])
        if mean >= 0.05:
            yield f"  {process}: {mean:.2f} cores; its busiest thread {cores[busiest]['busiest_thread']:.2f}, on {busiest}"
    segments = [report["machine"]["segments"] for report in machines.values()]
    resent = sum(report["machine"]["resent"] for report in machines.values())
    yield f"  segments a second: median {statistics.median(segments):,.0f}, most {max(segments):,.0f}, resent by all {resent:,.0f}"


def links(reports, rate):
    for side in sorted({side for report in reports.values() for side in report["links"]}):
        ends = {name: report["links"][side] for name, report in reports.items() if side in report["links"]}
        sent, received = (sum(end[way] for end in ends.values()) / rate for way in ["sent", "received"])
        if sent + received < 10:
            continue
        yield f"{side}: {sent:,.0f} bytes sent and {received:,.0f} received for each call"
        for title, figure in [("MB/s", lambda end: (end["sent"] + end["received"]) / 1e6), ("TCP's round trip, ms", lambda end: end["round_trip_ms"])]:
            most = sorted(ends, key=lambda name: -figure(ends[name]))[:NAMED_MAX]
            median = statistics.median(map(figure, ends.values()))
            yield f"  {title}: median {median:.1f}, {listed({name: figure(ends[name]) for name in most})}"
    if counters := total(report["gateway"] for report in reports.values()):
        yield "gateways, for 1,000 calls: " + ", ".join(f"{name} {1e3 * count / rate:.4g}" for name, count in counters.items())


def traces(reports):
    for log in ["bench", "gateway"]:
        found = {name: report["traces"][log] for name, report in reports.items() if log in report["traces"]}
        for place, count in total(one["places"] for one in found.values()).most_common(TRACES_MAX):
            most = max(found, key=lambda name: found[name]["places"].get(place, 0))
            yield f"{count:,} times in a {log}'s log ({found[most]['places'][place]:,} on {most}): {place}"
        if keys := total(one["keys"] for one in found.values()):
            yield f"failed calls by key: {listed(dict(keys.most_common(2 * NAMED_MAX)))}"


def summary(reports):
    """`reports` has each machine's, by its name."""
    loads = {name: report for name, report in reports.items() if "bench" in report}
    if silent := [name for name, report in loads.items() if not report["bench"]]:
        return f"void, with no report from the load of {', '.join(silent)}"
    rate = max(sum(measured(report)["ops_per_s"] for report in loads.values()), 1)
    lines = list(calls(loads))
    for role in ["load", "box", "keeper"]:
        lines += role_time(role, {name: report for name, report in reports.items() if name.startswith(role)})
    return "\n    ".join([*lines, *links(reports, rate), *traces(reports)])


if __name__ == "__main__":
    for path in sys.argv[1:]:
        with gzip.open(path) as file:
            print(f"{path}: {summary(json.load(file))}")
