"""Reads the event logs of a `gyre` job, and the steps that its rank 0 has printed."""

import json
import re
import statistics
from collections.abc import Iterable
from itertools import pairwise
from pathlib import Path
from typing import Any, NamedTuple

Event = dict[str, Any]

START_EVENTS = ("epoch_started", "recovery_started")
END_EVENTS = ("epoch_saved", "epoch_aborted", "recovery_completed")
# Steps this close to an epoch or a recovery do not count as undisturbed.
MARGIN_SECONDS = 0.5


class Step(NamedTuple):
    start_time: float
    seconds: float


def read_events(paths: Iterable[Path]) -> list[Event]:
    """Returns each complete line's event once, in the order of their times."""
    lines = [line for path in paths for line in path.read_text().split("\n")[:-1]]
    events = {(event := json.loads(line)).get("sequence", line): event for line in lines}
    return sorted(events.values(), key=lambda event: event["time"])


def parse_steps(logs: Iterable[str]) -> list[Step]:
    matches = (match for log in logs for match in re.findall(r"\] step 0 (\d+) ([\d.]+) ", log))
    starts = sorted({(float(time), int(number)) for number, time in matches})
    return [
        Step(start, end - start)
        for (start, number), (end, next_number) in pairwise(starts)
        if next_number == number + 1
    ]


def list_spans(events: list[Event]) -> list[tuple[Event, Event]]:
    """Returns the first and the last event of each finished epoch and recovery."""
    spans = []
    for index, start in enumerate(events):
        ends = (event for event in events[index:] if event["event"] in END_EVENTS)
        if start["event"] in START_EVENTS and (end := next(ends, None)):
            spans.append((start, end))
    return spans


def select_steps(steps: list[Step], start_time: float, end_time: float) -> list[Step]:
    """Returns the steps that overlap the given time."""
    return [step for step in steps if start_time - step.seconds < step.start_time < end_time]


def compute_quiet_step_seconds(steps: list[Step], events: list[Event]) -> float:
    """Returns the mean step time between the epochs and recoveries."""
    spans = list_spans(events)
    quiet_steps = set(select_steps(steps, spans[0][1]["time"], spans[-1][0]["time"]))
    for start, end in spans:
        quiet_steps.difference_update(
            select_steps(steps, start["time"] - MARGIN_SECONDS, end["time"] + MARGIN_SECONDS)
        )
    return statistics.mean(step.seconds for step in quiet_steps)


def compute_lost_seconds(steps: list[Step], quiet_step_seconds: float) -> float:
    return sum(step.seconds - quiet_step_seconds for step in steps)
