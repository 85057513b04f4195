"""Compiles an MPI program, runs it under `mpiexec` and under `respare run` with worker kills, and compares
the exit status, the sorted stdout lines and the files of the launch directory."""
import argparse
import itertools
import os
import pathlib
import random
import shutil
import subprocess
import sys
import time

import harness

MPI_DIRECTORY = os.environ.get("RESPARE_TEST_MPI_DIRECTORY", "/opt/respare-test-mpi")


def get_tool(implementation, name):
    if implementation in ("openmpi", "mpich"):
        return f"{name}.{implementation}"
    return f"{MPI_DIRECTORY}/{implementation}/bin/{name}"


def get_mpiexec_command(implementation, rank_count):
    options = ["--allow-run-as-root", "--oversubscribe", "--bind-to", "none"] if "openmpi" in implementation else []
    return [get_tool(implementation, "mpiexec"), *options, "-n", str(rank_count)]


def compile_program(implementation, source_path, program_path, options):
    environment = {"OMPI_CC": "gcc", "MPICH_CC": "gcc", "OMPI_FC": "gfortran", "MPICH_FC": "gfortran", **os.environ}
    compiler = get_tool(implementation, "mpicc" if source_path.suffix == ".c" else "mpif90")
    if compiler.startswith("/"):
        options = [*options, f"-Wl,-rpath,{MPI_DIRECTORY}/{implementation}/lib"]
    subprocess.run([compiler, "-O1", "-g", "-w", f"-I{pathlib.Path(__file__).parent}", source_path, "-o", program_path,
                    *options, "-lm"], check=True, env=environment, cwd=program_path.parent, timeout=90)


class InPlaceJob(harness.Job):
    """A job that publishes its files in `launch_directory`."""

    def __init__(self, build_directory, launch_directory, options, command, timeout):
        self.event_path, self.stdout_path, self.stderr_path = (
            pathlib.Path(f"{launch_directory}.{suffix}") for suffix in ("events.jsonl", "stdout", "stderr"))
        self.deadline, self.killed_pids = time.monotonic() + timeout, set()
        self.process = subprocess.Popen(
            [f"{build_directory}/respare", "run", "--events", self.event_path, "--transfer-threads", "1",
             *map(str, options), "--", *map(str, command)], cwd=launch_directory, stdin=subprocess.DEVNULL,
            stdout=self.stdout_path.open("wb"), stderr=self.stderr_path.open("wb"))

    def count_epochs_after_recovery(self, recovery_count):
        """Counts the epochs that were saved after `recovery_count` completed recoveries."""
        names = [event["event"] for event in self.read_events()]
        indices = [0, *(index for index, name in enumerate(names) if name == "recovery_completed")]
        return names[indices[-1]:].count("epoch_saved") if len(indices) > recovery_count else 0

    def wait_for_exit(self):
        try:
            return self.process.wait(max(0.1, self.deadline - time.monotonic()))
        except subprocess.TimeoutExpired:
            self.process.send_signal(2)
            self.process.wait()
            return None


def compare_runs():
    parser = argparse.ArgumentParser()
    parser.add_argument("build_directory")
    parser.add_argument("work_directory", type=pathlib.Path)
    parser.add_argument("source_path", type=pathlib.Path)
    parser.add_argument("--mpi", default="openmpi", choices=["openmpi", "mpich", "openmpi5", "mpich5", "intel"])
    parser.add_argument("--ranks", type=int, default=4)
    parser.add_argument("--ranks-per-node", type=int, default=2)
    parser.add_argument("--kill-count", type=int, default=2)
    parser.add_argument("--epochs-per-kill", type=int, default=3)
    parser.add_argument("--max-epoch-age", type=float, help="the most seconds that may pass without a saved epoch")
    parser.add_argument("--checkpoint-interval", default="100ms")
    parser.add_argument("--timeout", type=float, default=50)
    parser.add_argument("--reference-by-respare", action="store_true", help="the reference is a run without kills")
    parser.add_argument("--compiler-option", action="append", default=[])
    parser.add_argument("--job-option", action="append", default=[])
    parser.add_argument("--arguments", nargs=argparse.REMAINDER, default=[])
    arguments = parser.parse_args()
    if arguments.mpi == "intel":
        os.environ["I_MPI_ROOT"] = f"{MPI_DIRECTORY}/intel"
        os.environ["PATH"] = f"{MPI_DIRECTORY}/intel/bin:{os.environ['PATH']}"
    work_directory = arguments.work_directory.resolve()
    shutil.rmtree(work_directory, ignore_errors=True)
    plain_directory, protected_directory = work_directory / "plain", work_directory / "protected"
    plain_directory.mkdir(parents=True)
    protected_directory.mkdir()
    compile_program(arguments.mpi, arguments.source_path.resolve(), work_directory / "model", arguments.compiler_option)
    command = [work_directory / "model", *arguments.arguments]
    layout = ["--ranks", str(arguments.ranks), "--ranks-per-node", str(arguments.ranks_per_node), "--parity", "1"]
    launcher = get_mpiexec_command(arguments.mpi, arguments.ranks)
    if arguments.reference_by_respare:
        launcher = [f"{arguments.build_directory}/respare", "run", *layout, "--checkpoint-interval", "never", "--"]
    plain = subprocess.run(["timeout", "-s", "INT", "-k", "5", str(arguments.timeout), *launcher, *command],
                           cwd=plain_directory, capture_output=True, stdin=subprocess.DEVNULL,
                           env={**os.environ, "STEP_MICROSECONDS": "0"}, check=False)
    (work_directory / "plain.stdout").write_bytes(plain.stdout)
    if plain.returncode:
        print(f"INVALID CASE: the reference exited with {plain.returncode}: {plain.stderr[:700].decode(errors='replace')}")
        sys.exit(2)
    job = InPlaceJob(arguments.build_directory, protected_directory,
                     [*layout, "--spares", 2, "--replace-nodes", "--checkpoint-interval", arguments.checkpoint_interval,
                      *arguments.job_option], command, arguments.timeout)
    for kill_index in range(arguments.kill_count):
        if job.wait_until(lambda: job.count_epochs_after_recovery(kill_index) >= arguments.epochs_per_kill):
            time.sleep(random.uniform(0, 0.08))
            job.kill_node(random.choice(job.get_live_nodes("worker")))
    status = job.wait_for_exit()
    summary = (f"status={status} kill_count={len(job.killed_pids)} epoch_count={len(job.read_events('epoch_saved'))} "
               f"restored_steps={[event['step'] for event in job.read_events('recovery_started')]}")
    if status != 0:
        sys.exit(f"{'HANG' if status is None else 'ERROR'} {summary}, expected status=0\n{job.get_stderr_tail()}")
    times = [event["time"] for event in job.read_events() if event["event"] in ("job_started", "epoch_saved", "job_finished")]
    epoch_age = max(later - earlier for earlier, later in itertools.pairwise(times))
    if arguments.max_epoch_age and epoch_age > arguments.max_epoch_age:
        sys.exit(f"UNPROTECTED {summary}: no epoch was saved for {epoch_age:.1f} s, expected at most {arguments.max_epoch_age} s")
    expected, actual = (harness.read_tree(directory, None) for directory in (plain_directory, protected_directory))
    differences = [harness.describe_difference(name, expected.get(name), actual.get(name))
                   for name in sorted({*expected, *actual}) if expected.get(name) != actual.get(name)]
    expected_lines, actual_lines = sorted(plain.stdout.splitlines()), sorted(job.stdout_path.read_bytes().splitlines())
    if expected_lines != actual_lines:
        differences.append(f"stdout: got {sorted(set(actual_lines) - set(expected_lines))[:2]}, "
                           f"expected {sorted(set(expected_lines) - set(actual_lines))[:2]}")
    if differences:
        sys.exit("\n  ".join([f"WRONG {summary} difference_count={len(differences)}", *differences[-5:]]))
    print(f"RIGHT {summary} file_count={len(expected)} line_count={len(expected_lines)}")


if __name__ == "__main__":
    compare_runs()
