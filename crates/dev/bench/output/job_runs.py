"""Runs a program on the modelled site, under mpiexec or under respare."""
import os
import shlex
import subprocess
import sys
import time
from pathlib import Path
from typing import NamedTuple

import run_figures
from modelled_site import Command, FileSystem, Site, compute_digest, get_ip_address, start_nodes

POLL_INTERVAL_SECONDS = 0.05
SAMPLE_INTERVAL_SECONDS = 1
MAX_SEED_COUNT = 5


class RunResult(NamedTuple):
    figures: run_figures.Figures
    # Of each file, and of each rank's stdout.
    digests: dict[str, str]


class Kill(NamedTuple):
    phase: str
    number: int
    delay_seconds: float
    workers: list[int]

    def is_due(self, directory: Path) -> bool:
        if self.phase == "recovery":
            times = run_figures.read_event_times(directory, "recovery_started")[self.number - 1:]
        else:
            times = [entry.time for entry in run_figures.read_progress(directory)
                     if (entry.phase, entry.step) == (self.phase, self.number)]
        return bool(times) and time.time() >= times[0] + self.delay_seconds


def parse_kills(text: str) -> list[Kill]:
    fields = (entry.split(":") for entry in text.split(";") if entry)
    return [Kill(phase, int(number), float(delay), [int(worker) for worker in workers.split("+")])
            for phase, number, delay, workers in fields]


def run_plain(directory: Path, site: Site, program: Command) -> RunResult:
    file_system = FileSystem(directory, site.workers, site, is_traced=False)
    script = (f'cd "$0"/client-$((OMPI_COMM_WORLD_RANK / {site.ranks_per_node})) && '
              'exec "$@" > "$0/stdout-$OMPI_COMM_WORLD_RANK"')
    environment = {"TMPDIR": str(directory), "OMPI_MCA_btl_vader_backing_directory": str(directory)}
    start_time = time.time()
    with (directory / "stderr").open("wb") as stderr:
        status = subprocess.call(
            [directory.parent / "node_init", "mpiexec.openmpi", "--allow-run-as-root",
             "--oversubscribe", "--bind-to", "none", "-n", str(site.rank_count),
             "sh", "-c", script, directory, *program],
            stdin=subprocess.DEVNULL, stdout=stderr, stderr=stderr, timeout=site.timeout_seconds,
            env=os.environ | environment)
    if status:
        sys.exit(f"mpiexec exited with status {status}:\n{run_figures.read_stderr(directory)}")
    figures = run_figures.summarize_run(
        directory, start_time, time.time(), file_system.read_counters())
    figures["final_stored_bytes"] = file_system.measure_stored_bytes()
    digests = file_system.compute_digests() | {
        f"stdout of rank {rank}": compute_digest([directory / f"stdout-{rank}"])
        for rank in range(site.rank_count)}
    file_system.remove()
    return RunResult(figures, digests)


def create_agent_command(directory: Path, site: Site, node_count: int, spare_count: int) -> Command:
    secret_path = directory / "secret"
    secret_path.touch(mode=0o600)
    secret_path.write_text(os.urandom(16).hex())
    seeds = (f"{get_ip_address(index)}:7000" for index in range(min(node_count, MAX_SEED_COUNT)))
    return [
        directory.parent / "respare", "agent", "--seeds", ",".join(seeds),
        "--secret-file", secret_path, "--events", directory / "events.jsonl", "--bind", "none",
        "--ranks", str(site.rank_count), "--ranks-per-node", str(site.ranks_per_node),
        "--parity", str(site.parity), "--spares", str(spare_count),
        "--checkpoint-interval", site.interval, "--failure-timeout", site.failure_timeout,
        "--slow-node-timeout", "never", *shlex.split(site.agent_options), "--"]


def run_protected(directory: Path, site: Site, program: Command, is_traced: bool) -> RunResult:
    kills = parse_kills(site.kills)
    spare_count = sum(len(kill.workers) for kill in kills)
    node_count = max(site.workers + site.parity + spare_count, 2 * site.parity + 1)
    file_system = FileSystem(directory, node_count, site, is_traced)
    agent_command = create_agent_command(directory, site, node_count, spare_count)
    nodes = dict(enumerate(start_nodes(directory, file_system, [*agent_command, *program])))
    start_time = sample_time = time.time()
    kill_times, peak_stored_bytes = [], 0
    while (any(node.poll() is None for node in nodes.values())
           and time.time() < start_time + site.timeout_seconds):
        time.sleep(POLL_INTERVAL_SECONDS)
        if time.time() > sample_time + SAMPLE_INTERVAL_SECONDS:
            peak_stored_bytes = max(peak_stored_bytes, file_system.measure_stored_bytes())
            sample_time = time.time()
        if kills and kills[0].is_due(directory):
            worker_clients = run_figures.list_worker_clients(directory, site)
            clients = {worker_clients[worker][-1] for worker in kills.pop(0).workers} & set(nodes)
            for client in clients:
                nodes.pop(client).kill()
            kill_times.append(time.time())
            for client in clients:
                file_system.drop_unsynced_writes(client)
    end_time, counters = time.time(), file_system.read_counters()
    statuses = {"timeout" if node.poll() is None else str(node.poll()) for node in nodes.values()}
    for node in nodes.values():
        node.kill()
        node.wait()
    figures = {
        **run_figures.summarize_run(directory, start_time, end_time, counters),
        **run_figures.summarize_epochs(directory, start_time, end_time),
        **run_figures.summarize_workers(directory, site, counters),
        "exit_statuses": sorted(statuses),
        "peak_stored_bytes": peak_stored_bytes,
        "kills": [run_figures.summarize_kill(directory, kill_time) for kill_time in kill_times],
        "missed_kills": len(kills),
        "messages": run_figures.list_messages(directory),
    }
    digests = file_system.compute_digests() | {
        f"stdout of rank {rank}":
            compute_digest(file_system.backing.glob(f".respare/*/stdout/rank-{rank}.log"))
        for rank in range(site.rank_count)}
    file_system.remove()
    return RunResult(figures, digests)
