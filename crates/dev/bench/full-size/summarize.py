#!/usr/bin/env python3
"""Prints where the time of a `gyre` job went, from each host's directory of run_agent.sh."""

import argparse
import gzip
import re
import statistics
from datetime import datetime
from pathlib import Path
from typing import NamedTuple

from job_records import (
    compute_lost_seconds,
    compute_quiet_step_seconds,
    list_spans,
    parse_steps,
    read_events,
    select_steps,
)

PHASE_PATTERNS = {
    "copied": "copied",
    "started": r"generation \d+ started",
    "transferred": r"transfer \d+ has ended",
}
SAMPLE_FIELD_COUNT = 10


class Host(NamedTuple):
    log: str
    samples: list[list[float]]


def read_host(directory: Path) -> Host:
    """The log of a host that has failed or still runs is not compressed."""
    if (directory / "stderr").exists():
        log = (directory / "stderr").read_bytes()
    else:
        log = gzip.decompress((directory / "stderr.gz").read_bytes())
    rows = [line.split() for line in (directory / "samples").read_text().split("\n")[:-1]]
    samples = [list(map(float, row)) for row in rows if len(row) == SAMPLE_FIELD_COUNT]
    return Host(log.decode(errors="replace"), samples)


def format_phase(hosts: list[Host], pattern: str, start_time: float, end_time: float) -> str:
    """Returns when half, 90% and all of the hosts had last logged `pattern`."""
    seconds = []
    for host in hosts:
        stamps = re.findall(rf"^(\S+Z) DEBUG \S+ {pattern}", host.log, re.MULTILINE)
        times = [datetime.fromisoformat(stamp).timestamp() for stamp in stamps]
        seconds += [time - start_time for time in times if start_time <= time <= end_time][-1:]
    seconds.sort()
    indexes = [len(seconds) // 2, len(seconds) * 9 // 10, -1] if seconds else []
    return "/".join(f"{seconds[index]:.2f}" for index in indexes) or "-"


def format_load(hosts: list[Host], start_time: float, end_time: float) -> str:
    """Returns the median host's CPU shares and sending rate, and the most that a hypervisor took."""
    rows = []
    for host in hosts:
        samples = [sample for sample in host.samples if start_time <= sample[0] <= end_time]
        if len(samples) > 1:
            seconds, *ticks, sent_bytes = (b - a for a, b in zip(samples[0], samples[-1]))
            user, nice, system, idle, disk, irq, softirq, stolen = (t / sum(ticks) for t in ticks)
            rate = sent_bytes / seconds / 1e6
            rows.append([user + nice, system + irq + softirq, disk, idle, stolen, rate])
    if not rows:
        return "too short for samples"
    user, kernel, disk, idle, stolen, rate = map(statistics.median, zip(*rows))
    return (
        f"user {user:.0%}, kernel {kernel:.0%}, disk {disk:.0%}, idle {idle:.0%}, "
        f"stolen {stolen:.0%} (at most {max(row[4] for row in rows):.0%}), {rate:.0f} MB/s"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directories", type=Path, nargs="+")
    directories = parser.parse_args().directories
    hosts = [read_host(directory) for directory in directories]
    events = read_events(path for directory in directories for path in directory.glob("events"))
    steps = parse_steps(host.log for host in hosts)
    step_seconds = compute_quiet_step_seconds(steps, events)
    print(f"mean step between epochs: {step_seconds:.3f} s")
    for start, end in list_spans(events):
        start_time, end_time = start["time"], end["time"]
        print(
            f"{start_time - events[0]['time']:6.1f} {end['event']} after "
            f"{end_time - start_time:.1f} s; {format_load(hosts, start_time, end_time)}"
        )
        phases = (
            f"{name} {format_phase(hosts, pattern, start_time, end_time + 0.1)}"
            for name, pattern in PHASE_PATTERNS.items()
        )
        print("       50/90/100%:", ", ".join(phases))
        if end["event"] == "epoch_saved":
            lost = compute_lost_seconds(select_steps(steps, start_time, end_time), step_seconds)
            print(f"       the program lost {lost:.1f} s, estimated {end['cost_seconds']:.1f} s")
    for event in events:
        if event["event"] == "node_fenced":
            print(f"{event['time'] - events[0]['time']:6.1f} fenced: {event['reason']}")


if __name__ == "__main__":
    main()
