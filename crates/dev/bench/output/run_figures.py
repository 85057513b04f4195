"""Computes the figures of one run from the `stderr` and `events.jsonl` in its directory."""
import itertools
import json
import re
import statistics
from pathlib import Path
from typing import Any, NamedTuple

from modelled_site import COUNTER_NAMES, Counters, Site

Figures = dict[str, Any]


class Progress(NamedTuple):
    phase: str
    step: int
    time: float


def read_stderr(directory: Path) -> str:
    return (directory / "stderr").read_text(errors="replace")


def read_progress(directory: Path) -> list[Progress]:
    matches = re.findall(r"progress (\w+) (\d+) (\d+\.\d{4})", read_stderr(directory))
    return [Progress(phase, int(step), float(time)) for phase, step, time in matches]


def read_events(directory: Path, name: str) -> list[dict[str, Any]]:
    """Returns each event once, although several nodes log it."""
    path = directory / "events.jsonl"
    lines = path.read_text().split("\n")[:-1] if path.exists() else []
    events = {(event.get("sequence", index), event.get("node")): event
              for index, event in enumerate(map(json.loads, lines)) if event["event"] == name}
    return sorted(events.values(), key=lambda event: event["time"])


def read_event_times(directory: Path, name: str) -> list[float]:
    return [event["time"] for event in read_events(directory, name)]


def list_worker_clients(directory: Path, site: Site) -> dict[int, list[int]]:
    """Returns the indexes of the clients that have served each worker, the current one last."""
    clients = {event["node"]: int(event["address"].split(":")[0].split(".")[-1]) - 1
               for event in read_events(directory, "node_started")}
    workers: dict[int, list[int]] = {}
    for event in read_events(directory, "rank_started"):
        history = workers.setdefault(event["rank"] // site.ranks_per_node, [])
        if clients[event["node"]] not in history[-1:]:
            history.append(clients[event["node"]])
    return workers


def compute_gaps(times: list[float]) -> list[float]:
    return [after - before for before, after in itertools.pairwise(times)]


def summarize_run(directory: Path, start_time: float, end_time: float,
                  counters: list[Counters]) -> Figures:
    progress = read_progress(directory)
    step_times = [entry.time for entry in progress if entry.phase == "step"] or [end_time]
    finish_time = max((entry.time for entry in progress if entry.phase == "finished"),
                      default=end_time)
    return {
        "wall_seconds": end_time - start_time,
        "start_seconds": step_times[0] - start_time,
        "loop_seconds": finish_time - step_times[0],
        "end_seconds": end_time - finish_time,
        "restart_seconds": [after.time - before.time
                            for before, after in itertools.pairwise(progress)
                            if after.phase == "restart_ended"],
        "longest_step_seconds": max(compute_gaps([*step_times, finish_time])),
        **{name: sum(client[name] for client in counters) for name in COUNTER_NAMES},
    }


def summarize_epochs(directory: Path, start_time: float, end_time: float) -> Figures:
    saved = read_events(directory, "epoch_saved")
    started_epochs = {event["epoch"] for event in read_events(directory, "epoch_started")}
    cut_times = [event["time"] - event["save_seconds"] for event in saved]
    # The end of the job saves the last work.
    finish_times = read_event_times(directory, "ranks_finished")
    save_times = [event["time"] for event in saved] + [min(finish_times, default=end_time)]
    gaps = compute_gaps(save_times) or [0]
    return {
        "saved_epochs": len(saved),
        "aborted_epochs": len(started_epochs) - len(saved),
        "epoch_gap_seconds": gaps,
        "median_epoch_gap_seconds": statistics.median(gaps),
        "max_epoch_gap_seconds": max(gaps),
        "max_unsaved_seconds": max(
            (save - cut for cut, save in zip(cut_times, save_times[1:], strict=True)),
            default=None),
        "max_stall_seconds": max((event["stall_seconds"] for event in saved), default=None),
        "save_seconds": [event["save_seconds"] for event in saved],
        "last_save_seconds": save_times[-1] - start_time if finish_times else None,
        "recoveries": len(read_events(directory, "recovery_completed")),
    }


def summarize_kill(directory: Path, kill_time: float) -> Figures:
    start_time, completion_time = (
        next((time for time in read_event_times(directory, name) if time > kill_time), None)
        for name in ("recovery_started", "recovery_completed"))
    steps = [entry for entry in read_progress(directory) if entry.phase in ("step", "finished")]
    last_step = max((entry.step for entry in steps if entry.time < kill_time), default=0)
    resumed = next((entry for entry in steps if start_time and entry.time > start_time), None)
    return {
        "recovery_event_seconds": completion_time and completion_time - kill_time,
        "next_step_seconds": resumed and resumed.time - kill_time,
        "repeated_steps": resumed and last_step + 1 - resumed.step,
    }


def summarize_workers(directory: Path, site: Site, counters: list[Counters]) -> Figures:
    """A worker's traffic includes that of its successors."""
    workers = [{name: sum(counters[client][name] for client in set(clients))
                for name in COUNTER_NAMES}
               for _, clients in sorted(list_worker_clients(directory, site).items())]
    return {
        "worker_written_mb": [round(worker["written_bytes"] / 1e6) for worker in workers],
        "worker_read_mb": [round(worker["read_bytes"] / 1e6) for worker in workers],
        "worker_server_requests": [worker["server_requests"] for worker in workers],
    }


def list_messages(directory: Path) -> list[str]:
    return sorted({line[:300] for line in read_stderr(directory).splitlines()
                   if re.search("error|warning", line, re.IGNORECASE)})[:5]
