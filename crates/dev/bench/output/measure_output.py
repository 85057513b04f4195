#!/usr/bin/env python3
"""Runs a program with an ocean model's output under mpiexec and under respare, on a modelled
parallel file system, and prints one JSON object per scenario. The exit status is 1 if a job fails,
exceeds timeout_seconds, or leaves other files or stdout than mpiexec does."""
import argparse
import dataclasses
import json
import os
import shlex
import shutil
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from job_runs import run_plain, run_protected
from modelled_site import Site, configure_host_network, run_shell

Parameters = dict[str, int | float | str]
SOURCE_DIRECTORY = Path(__file__).resolve().parent
SITE_DEFAULTS = dataclasses.asdict(Site())
HISTORY: Parameters = {"history_every": 5, "history_kb": 2048}
RESTART: Parameters = {"restart_every": 30, "restart_kb": 65536}
SCENARIOS: dict[str, Parameters] = {
    "none": {},
    "history": HISTORY,
    "history_kill": HISTORY | {"kills": "step:50:0:3"},
    "shared": {"shared_every": 5, "shared_kb": 2048},
    "restart": RESTART,
    "shared_restart": RESTART | {"restart_files": 0},
    "restart_kill": RESTART | {"kills": "restart_started:30:2.5:3"},
    "logs": {"ranks_per_node": 8, "log_every": 1},
    "logs_and_status": {"ranks_per_node": 4, "log_every": 1, "status_every": 1},
    "small_files": {"restart_every": 20, "restart_kb": 320, "restart_files": 10,
                    "restart_fields": 1},
    "uneven": {"workers": 4, "state_kb": 32768, "large_rank_factor": 20, "kills": "step:35:0:3"},
    "growth": {"workers": 4, "state_kb": 16384, "growth_factor": 10, "growth_every": 7,
               "kills": "step:21:0.1:1;step:42:0.1:2"},
    "stdout": {"workers": 4, "stdout_bytes": 500000, "kills": "step:35:0:0"},
    "means": {"workers": 4, "record_pattern": 1, "record_every": 2, "record_kb": 4096},
    "preallocated": {"workers": 4, "record_pattern": 2, "record_every": 3, "record_kb": 4096},
    "alternating": {"workers": 4, "record_pattern": 3, "record_every": 15, "record_kb": 4096},
    "server": {"workers": 4, "record_pattern": 4, "record_kb": 10240},
}
DEFAULT_SCENARIOS = ["history_kill", "shared", "shared_restart", "logs_and_status"]
# The compiler's arguments for each implementation of workload/records.h.
LIBRARIES = {
    "fortran": "records_fortran.f90 -lgfortran",
    "netcdf4": "records_netcdf4.c -lnetcdf",
    "hdf5": "records_hdf5.c $(pkg-config --cflags --libs hdf5-openmpi)",
    "pnetcdf": "records_pnetcdf.c -lpnetcdf",
}
RATIO_NAMES = ["wall_seconds", "loop_seconds", "written_bytes", "server_requests"]
EPILOG = f"""Scenarios: {", ".join(SCENARIOS)}. Site parameters: {SITE_DEFAULTS}. workload/model.h
lists the program's parameters. `kills` is a list of PHASE:STEP:DELAY_SECONDS:WORKER[+WORKER...],
separated by semicolons. PHASE is step, restart_started, restart_ended or recovery, whose STEP
counts the recoveries."""


def build_programs(directory: Path, libraries: list[str]) -> None:
    source, target = shlex.quote(str(SOURCE_DIRECTORY)), shlex.quote(str(directory))
    run_shell(f"""cd {source}/site; cc -O2 -pthread node_init.c -o {target}/node_init
        cc -O2 shared_file_system.c unsynced_writes.c $(pkg-config --cflags --libs fuse3) \\
            -o {target}/shared_file_system""")
    for library in libraries:
        # gfortran writes its module file to the working directory.
        run_shell(f"""cd {target}; cp {source}/workload/* .; mpicc.openmpi -O2 -rdynamic \\
            output_model.c record_patterns.c {LIBRARIES[library]} -o {library}_model""")


def enter_namespaces() -> int:
    """Runs this command again as the first process of new namespaces, and returns its status."""
    with tempfile.TemporaryDirectory(prefix="measure-output-", dir="/var/tmp") as work_directory:
        return subprocess.call(
            ["unshare", "--pid", "--fork", "--kill-child", "--mount", "--mount-proc", "--net",
             "--ipc", "--uts", sys.executable, *sys.argv],
            env=os.environ | {"OUTPUT_WORK_DIRECTORY": work_directory})


def prepare_work_directory(respare: Path, libraries: list[str]) -> Path:
    work_directory = Path(os.environ["OUTPUT_WORK_DIRECTORY"])
    run_shell(f"mount -t tmpfs tmpfs {work_directory}")
    shutil.copy(respare, work_directory / "respare")
    build_programs(work_directory, libraries)
    configure_host_network()
    run_shell("mount -t tmpfs tmpfs /dev/shm")
    os.environ["OMPI_MCA_mpi_yield_when_idle"] = "1"
    return work_directory


def round_numbers(value: Any) -> Any:
    if isinstance(value, dict):
        return {name: round_numbers(item) for name, item in value.items()}
    if isinstance(value, list):
        return [round_numbers(item) for item in value]
    return round(value, 2) if isinstance(value, float) else value


def measure_scenario(program: Path, run_index: int, parameters: Parameters,
                     arguments: argparse.Namespace) -> dict[str, Any]:
    site = Site(**{name: type(default)(parameters.get(name, default))
                   for name, default in SITE_DEFAULTS.items()})
    command = [str(program), *(f"{name}={value}" for name, value in parameters.items()
                               if name not in SITE_DEFAULTS)]
    directory = program.with_name(f"r{run_index}")
    with ThreadPoolExecutor(2 if arguments.concurrent else 1) as executor:
        runs = [executor.submit(run_plain, program.with_name(f"m{run_index}"), site, command),
                executor.submit(run_protected, directory, site, command, arguments.trace)]
    (plain, expected), (protected, actual) = (run.result() for run in runs)
    if arguments.keep:
        shutil.copytree(directory, arguments.keep / f"{time.time():.0f}-{run_index}",
                        ignore=shutil.ignore_patterns("client-*", "boot-id-*", "secret", "launch"))
    different = sorted(name for name in expected | actual if expected.get(name) != actual.get(name))
    return {
        "parameters": parameters,
        "is_correct": not different and protected["exit_statuses"] == ["0"],
        "compared_count": len(expected),
        "different": different[:10],
        **{f"{name}_ratio": protected[name] / plain[name] for name in RATIO_NAMES if plain[name]},
        "mpiexec": plain,
        "respare": protected,
    }


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, epilog=EPILOG)
    parser.add_argument("respare", type=Path, help="the respare executable")
    parser.add_argument("selections", nargs="*", metavar="SCENARIO|NAME=VALUE",
                        help="the parameters apply to all scenarios")
    parser.add_argument("--library", choices=LIBRARIES, action="append",
                        help="of the scenarios means, preallocated, alternating and server; "
                             "repeat it for several (default: fortran)")
    parser.add_argument("--repeats", type=int, default=1)
    parser.add_argument("--concurrent", action="store_true",
                        help="run mpiexec and respare at the same time, on separate file systems")
    parser.add_argument("--keep", type=Path, metavar="DIRECTORY",
                        help="keep the event log and stderr of each protected run")
    parser.add_argument("--trace", action="store_true",
                        help="with --keep, also log each request to the file server")
    arguments = parser.parse_intermixed_args()
    for text in arguments.selections:
        if "=" not in text and text not in SCENARIOS:
            parser.error(f"unknown scenario {text!r}; expected one of {', '.join(SCENARIOS)}")
    return arguments


def main() -> int:
    arguments = parse_arguments()
    if "OUTPUT_WORK_DIRECTORY" not in os.environ:
        return enter_namespaces()
    libraries = arguments.library or ["fortran"]
    work_directory = prepare_work_directory(arguments.respare, libraries)
    overrides = dict(text.split("=", 1) for text in arguments.selections if "=" in text)
    names = [text for text in arguments.selections if "=" not in text] or DEFAULT_SCENARIOS
    runs = [(name, library) for name in names for library in libraries] * arguments.repeats
    failure_count = 0
    for index, (name, library) in enumerate(runs):
        parameters = {"steps": 60, **SCENARIOS[name], **overrides}
        result = measure_scenario(work_directory / f"{library}_model", index, parameters, arguments)
        print(json.dumps({"scenario": name, "library": library, **round_numbers(result)}),
              flush=True)
        failure_count += not result["is_correct"]
    return int(failure_count > 0)


if __name__ == "__main__":
    sys.exit(main())
