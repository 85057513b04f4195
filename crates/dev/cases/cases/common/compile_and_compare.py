"""Compiles a case's sources, starts them under mpiexec or respare, and compares expected with actual values.

The importing script gets BUILD_DIRECTORY WORK_DIRECTORY CASE_DIRECTORY INCLUDE_DIRECTORY as its arguments.
"""
import atexit
import os
import pathlib
import subprocess
import sys
import time

from harness import Job

build_directory, work_directory, case_directory, include_directory = map(pathlib.Path, sys.argv[1:5])
respare = build_directory / "respare"
is_control = bool(os.environ.get("CONTROL"))
mpi_directory = os.environ.get("RESPARE_TEST_MPI_DIRECTORY", "/opt/respare-test-mpi")
OPEN_MPI_OPTIONS = ["--allow-run-as-root", "--oversubscribe", "--bind-to", "none"]
MPI_COMMANDS = {
    "openmpi": ("mpicc.openmpi", ["mpiexec.openmpi", *OPEN_MPI_OPTIONS]),
    "mpich": ("mpicc.mpich", ["mpiexec.mpich"]),
    "openmpi5": (f"{mpi_directory}/openmpi5/bin/mpicc", [f"{mpi_directory}/openmpi5/bin/mpiexec", *OPEN_MPI_OPTIONS]),
    "mpich5": (f"{mpi_directory}/mpich5/bin/mpicc", [f"{mpi_directory}/mpich5/bin/mpiexec"]),
}
mismatch_labels = []


def select_variants(variants, control_variants=None):
    """Returns $VARIANTS if set, `control_variants` if given and CONTROL is set, and otherwise `variants`."""
    return (os.environ.get("VARIANTS") or (control_variants if is_control and control_variants else variants)).split()


def compile_source(source="model.c", mpi="openmpi", options=(), uses_api=False, output_name=None):
    output_path = work_directory / (output_name or f"{pathlib.Path(source).stem}-{mpi}")
    api_options = [f"-L{build_directory}", f"-Wl,-rpath,{build_directory}", "-lrespare"] if uses_api else []
    subprocess.run([MPI_COMMANDS[mpi][0], "-O1", "-D_GNU_SOURCE", f"-I{include_directory}",
                    f"-I{case_directory}/../common", case_directory / source, "-o", output_path, *api_options,
                    *options, f"-Wl,-rpath,{mpi_directory}/{mpi}/lib", "-lm"],
                   check=True, env={**os.environ, "MPICH_CC": "gcc", "OMPI_CC": "gcc"})
    return output_path


def create_directory(name):
    directory = work_directory / name
    directory.mkdir(parents=True, exist_ok=True)
    return directory


def require_precondition(condition, description):
    """Exits with status 2 if `condition` is false, because the run then shows nothing about respare."""
    if not condition:
        print(f"INVALID CASE: {description}")
        sys.exit(2)


def run_mpiexec(name, command, rank_count=2, mpi="openmpi", timeout=40, environment=None):
    """Returns the stdout of `command`, which must exit with status 0."""
    result = subprocess.run([*MPI_COMMANDS[mpi][1], "-n", str(rank_count), *map(str, command)],
                            cwd=create_directory(f"{name}-plain"), stdin=subprocess.DEVNULL, capture_output=True,
                            text=True, timeout=timeout, env={**os.environ, **(environment or {})}, check=False)
    require_precondition(result.returncode == 0, f"mpiexec exited with {result.returncode}: {result.stderr[-600:]}")
    return result.stdout.strip()


def terminate_process(process):
    if process.poll() is None:
        process.kill()
        process.wait()


def start_job(name, command, options=(), rank_count=2, interval="250ms", failure_timeout="5s", timeout=40):
    job = Job(build_directory, work_directory / name,
              ["--ranks", rank_count, "--parity", 1, "--spares", 2, "--checkpoint-interval", interval,
               "--failure-timeout", failure_timeout, *options], command, timeout)
    atexit.register(terminate_process, job.process)
    return job


def kill_first_worker(job, minimum_step):
    require_precondition(job.wait_for_saved_step(minimum_step),
                         f"no epoch with step >= {minimum_step} was saved: {job.get_stderr_tail()}")
    time.sleep(0.1)
    job.kill_node(job.get_live_nodes("worker")[0])


def get_job_result(job):
    """Returns the exit status (None after the job's timeout) and stdout. Prints the end of stderr on failure."""
    status = job.wait_for_exit()
    if status != 0:
        print("\n".join(f"  stderr: {line[:400]}" for line in job.get_stderr_tail(5).splitlines()))
    return status, job.stdout_path.read_text(errors="replace").strip()


def compare_values(label, expected, actual):
    print(f"{label}: {'RIGHT' if expected == actual else 'WRONG'}: expected {expected!r}, got {actual!r}", flush=True)
    if expected != actual:
        mismatch_labels.append(label)


def exit_with_result():
    sys.exit(1 if mismatch_labels else 0)
