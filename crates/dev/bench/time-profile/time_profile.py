"""Runs the lattice on this host under mpiexec, and under respare with one killed worker, and
prints where the time of each phase goes. Both runs must print the same digest."""
import argparse
import bisect
import itertools
import json
import math
import os
import re
import signal
import statistics
import subprocess
import sys
import tempfile
import time
from dataclasses import dataclass
from datetime import datetime
from pathlib import Path
from typing import Any, NamedTuple

from hardware_rates import measure_copy_rate, measure_tcp_rate, measure_total_rate

SOURCE_DIRECTORY = Path(__file__).resolve().parent
EXAMPLE_DIRECTORY = SOURCE_DIRECTORY.parents[3] / "examples/c"
TICKS_PER_SECOND = os.sysconf("SC_CLK_TCK")
SAMPLE_INTERVAL_SECONDS = 0.05
EPOCHS_BEFORE_KILL = 3
Event = dict[str, Any]


class Sample(NamedTuple):
    """CPU seconds up to `time`, of the host and of the agents."""
    time: float
    total: float
    idle: float
    disk_wait: float
    agent_user: float
    agent_system: float


class Step(NamedTuple):
    rank: int
    number: int
    start: float
    end: float
    cpu_seconds: float


@dataclass
class Record:
    start: float
    end: float
    kill_time: float
    min_available_bytes: int
    samples: list[Sample]
    events: list[Event]
    log: str


def read_events(path: Path) -> list[Event]:
    text = path.read_text() if path.exists() else ""
    return [json.loads(line) for line in text.split("\n")[:-1]]


def select_events(events: list[Event], name: str) -> list[Event]:
    return [event for event in events if event["event"] == name]


def read_sample(agent_ticks: dict[int, tuple[int, int]]) -> Sample:
    """Updates `agent_ticks`, in which an agent that has exited keeps its last values."""
    for process_id in agent_ticks:
        try:
            fields = Path(f"/proc/{process_id}/stat").read_text().rpartition(")")[2].split()
        except (FileNotFoundError, ProcessLookupError):
            continue
        agent_ticks[process_id] = int(fields[11]), int(fields[12])
    host = [int(field) for field in Path("/proc/stat").read_text().split()[1:9]]
    ticks = (sum(host), host[3], host[4], sum(user for user, _ in agent_ticks.values()),
             sum(system for _, system in agent_ticks.values()))
    return Sample(time.time(), *(count / TICKS_PER_SECOND for count in ticks))


def read_available_bytes() -> int:
    return int(Path("/proc/meminfo").read_text().partition("MemAvailable:")[2].split()[0]) << 10


def kill_worker(events: list[Event]) -> None:
    """Kills the agent and the ranks of the worker that started the last rank."""
    node = max(select_events(events, "rank_started"), key=lambda event: event["rank"])["node"]
    for event in select_events(events, "node_started") + select_events(events, "rank_started"):
        if event["node"] == node:
            subprocess.run(["kill", "-KILL", str(event["pid"])], capture_output=True, check=False)


def run_protected(command: list[str], directory: Path, timeout: float) -> tuple[Record, str]:
    event_path, log_path, stdout_path = (directory / name for name in ("events", "log", "stdout"))
    agent_ticks: dict[int, tuple[int, int]] = {}
    samples, available_bytes, kill_time = [read_sample(agent_ticks)], read_available_bytes(), 0.0
    events: list[Event] = []
    with log_path.open("w") as log, stdout_path.open("w") as stdout:
        process = subprocess.Popen(
            command[:2] + ["--events", str(event_path)] + command[2:], cwd=directory,
            stdout=stdout, stderr=log, env=os.environ | {"RESPARE_LOG": "debug"})
    event_size = 0
    while process.poll() is None:
        if time.time() - samples[0].time > timeout:
            process.send_signal(signal.SIGINT)
            process.wait()
        if event_path.exists() and event_path.stat().st_size != event_size:
            event_size, events = event_path.stat().st_size, read_events(event_path)
        for event in select_events(events, "node_started"):
            agent_ticks.setdefault(event["pid"], (0, 0))
        if not kill_time and len(select_events(events, "epoch_saved")) >= EPOCHS_BEFORE_KILL:
            kill_time = time.time()
            kill_worker(events)
        samples.append(read_sample(agent_ticks))
        available_bytes = min(available_bytes, read_available_bytes())
        time.sleep(SAMPLE_INTERVAL_SECONDS)
    samples.append(read_sample(agent_ticks))
    record = Record(samples[0].time, samples[-1].time, kill_time, available_bytes, samples,
                    read_events(event_path), log_path.read_text(errors="replace"))
    if process.returncode != 0 or not kill_time:
        messages = "\n".join(re.findall(r"^respare: .*", record.log, re.MULTILINE))
        sys.exit(f"{messages}\nexpected status 0 after a kill; got status {process.returncode}, "
                 f"kill_time={kill_time}, min_available_bytes={available_bytes}")
    return record, stdout_path.read_text()


def parse_steps(log: str) -> list[Step]:
    matches = re.findall(r"step (\d+) (\d+) ([\d.]+) ([\d.]+) ([\d.]+)$", log, re.MULTILINE)
    return [Step(int(rank), int(number), *map(float, times)) for rank, number, *times in matches]


def find_log_times(log: str, pattern: str, start: float, end: float) -> list[float]:
    stamps = re.findall(rf"^(\S+)Z DEBUG \S+ {pattern}", log, re.MULTILINE)
    times = (datetime.fromisoformat(f"{stamp}+00:00").timestamp() for stamp in stamps)
    return [instant for instant in times if start <= instant <= end]


def find_first_steps(steps: list[Step], start: float) -> list[float]:
    """Returns when each rank first began to compute after `start`."""
    return list({step.rank: step.start for step in reversed(steps) if step.start > start}.values())


def get_percentile(values: list[float], fraction: float) -> float:
    return sorted(values)[math.ceil(fraction * len(values)) - 1]


def format_cpu_shares(record: Record, steps: list[Step], start: float, end: float) -> str:
    times = [sample.time for sample in record.samples]
    first = record.samples[max(bisect.bisect(times, start) - 1, 0)]
    last = record.samples[min(bisect.bisect(times, end), len(times) - 1)]
    used = Sample(*(after - before for before, after in zip(first, last)))
    computed = sum(
        step.cpu_seconds * max(min(step.end, last.time) - max(step.start, first.time), 0)
        / max(step.end - step.start, 1e-4) for step in steps)
    parts = [computed, used.agent_user, used.agent_system, used.disk_wait, used.idle]
    return " ".join(f"{100 * part / used.total:.0f}" for part in [*parts, used.total - sum(parts)])


def print_profile(record: Record, copy_rate: float, tcp_rate: float) -> None:
    steps = parse_steps(record.log)

    def print_phase(name: str, start: float, times: list[float], limit: float | None) -> None:
        if not times:
            return print(f"{name}: not logged")
        half, most, last = (get_percentile(times, fraction) for fraction in (0.5, 0.9, 1))
        print(f"{name}: {half - start:.2f} {most - start:.2f} {last - start:.2f}"
              + (f" limit {limit:.2f}" if limit else "")
              + f" | {format_cpu_shares(record, steps, start, most)}")

    def print_logged_phase(name: str, pattern: str, start: float, end: float,
                           limit: float | None = None) -> float:
        times = find_log_times(record.log, pattern, start, end)
        print_phase(name, start, times, limit)
        return max(times, default=start)

    print("phase: 50% 90% 100% seconds | CPU%: compute agent-user agent-system disk idle other")
    print_logged_phase("launch", "generation 0 started", record.start, record.kill_time)
    print_phase("first step", record.start, find_first_steps(steps, 0), None)
    saved_epochs = select_events(record.events, "epoch_saved")
    saved = saved_epochs[EPOCHS_BEFORE_KILL - 2]
    opened = max(event["time"] for event in select_events(record.events, "epoch_started")
                 if event["epoch"] == saved["epoch"])
    worker_count = len({event["node"] for event in select_events(record.events, "rank_started")
                        if event["generation"] == 0})
    copy_seconds = saved["state_bytes"] / copy_rate
    copied = print_logged_phase("cut", "a lane starts index=0", opened, saved["time"], copy_seconds)
    # Each worker's changes must leave it once.
    print_logged_phase("encode", "transfer .* is_rebuild=false", copied, saved["time"] + 0.1,
                       saved["changed_bytes"] / tcp_rate)
    if saved["mode"] == "blocking":
        print_phase("copy", saved["time"], find_first_steps(steps, saved["time"]), copy_seconds)
    recovered = select_events(record.events, "recovery_completed")[0]
    # A rebuild reads as many shards as the stripe has workers; all are on this host.
    print_logged_phase("rebuild", "transfer .* is_rebuild=true", record.kill_time,
                       recovered["time"] + 0.1, saved["state_bytes"] / tcp_rate)
    relaunched = print_logged_phase("relaunch", f"generation {recovered['generation']} started",
                                    record.kill_time, recovered["time"])
    print_phase("resume", record.kill_time, find_first_steps(steps, relaunched),
                saved["state_bytes"] / tcp_rate + copy_seconds)
    last_number = max(step.number for step in steps)
    last_times = [step.end for step in steps if step.number == last_number]
    print_phase("last step", record.start, last_times, None)
    print(f"exit: {record.end - max(last_times):.2f}")
    starts = [step.start for step in steps if step.rank == 0]
    durations = [after - before for before, after in itertools.pairwise(starts)]
    print(f"step: median {statistics.median(durations):.3f} "
          f"99% {get_percentile(durations, 0.99):.3f}")
    print(f"workers {worker_count}, state {saved['state_bytes'] / 1e9:.1f} GB, "
          f"least available memory {record.min_available_bytes / 1e9:.1f} GB")
    print("epochs (mode stall save cost):", "; ".join(
        f"{event['mode'][:2]} {event['stall_seconds']:.1f} {event['save_seconds']:.1f} "
        f"{event['cost_seconds']:.1f}" for event in saved_epochs))
    for name in ("node_fenced", "epoch_aborted", "rank_lost", "recovery_started"):
        matches = select_events(record.events, name)
        print(name, len(matches), *{event.get("reason", "")[:90] for event in matches[:4]})


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--respare", type=Path, default=Path("target/release/respare"))
    parser.add_argument("--ranks", required=True)
    parser.add_argument("--state-size", required=True, help="per rank, such as 16MiB")
    parser.add_argument("--steps", required=True)
    parser.add_argument("--timeout", type=float, default=600, help="seconds for each run")
    parser.add_argument("job_options", nargs="*", help="options of `respare run`, after --")
    options = parser.parse_args()
    copy_rate, tcp_rate = map(measure_total_rate, (measure_copy_rate, measure_tcp_rate))
    with tempfile.TemporaryDirectory() as directory:
        program = [f"{directory}/model", "--state-size", options.state_size,
                   "--steps", options.steps]
        subprocess.run(
            ["mpicc.openmpi", "-O2", f"-I{EXAMPLE_DIRECTORY}", SOURCE_DIRECTORY / "timed_lattice.c",
             EXAMPLE_DIRECTORY / "lattice.c", "-Wl,--wrap=MPI_Sendrecv,--wrap=MPI_Allreduce",
             "-o", program[0]], check=True)
        start = time.time()
        # With many ranks per CPU, a rank's MPI_Finalize stops waiting for mpiexec's answer.
        plain = subprocess.run(
            ["mpiexec.openmpi", "--allow-run-as-root", "--oversubscribe", "--bind-to", "none",
             "--mca", "orte_allowed_exit_without_sync", "1", "-n", options.ranks, *program],
            capture_output=True, text=True, timeout=options.timeout, check=False)
        plain_seconds = time.time() - start
        if plain.returncode != 0:
            sys.exit(f"{plain.stderr}\nmpiexec ended with status {plain.returncode}")
        record, stdout = run_protected(
            [str(options.respare.resolve()), "run", "--ranks", options.ranks,
             *options.job_options, "--", *program], Path(directory), options.timeout)
    if stdout != plain.stdout:
        sys.exit(f"expected the stdout {plain.stdout!r}; got {stdout!r}")
    plain_steps = parse_steps(plain.stderr)
    least_seconds = sum(step.cpu_seconds for step in plain_steps) / min(
        len(os.sched_getaffinity(0)), int(options.ranks))
    print(f"copy {copy_rate / 1e9:.0f} GB/s, TCP {tcp_rate / 1e9:.0f} GB/s; "
          f"computation alone {least_seconds:.1f} s, mpiexec {plain_seconds:.1f} s "
          f"(first step {max(find_first_steps(plain_steps, 0)) - start:.1f} s), "
          f"respare {record.end - record.start:.1f} s")
    print_profile(record, copy_rate, tcp_rate)


if __name__ == "__main__":
    main()
