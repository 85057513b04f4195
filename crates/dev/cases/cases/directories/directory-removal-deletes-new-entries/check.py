"""Checks that every file whose creation succeeded still exists: no process unlinks a file."""
import os
import pathlib
import subprocess
import sys
import time

DIRECTORY_COUNT = 300
respare, model, work_directory, variant = sys.argv[1:]
is_control = bool(os.environ.get("CONTROL"))
launch_directory = pathlib.Path(work_directory, variant)
directories = [f"spool-{index:03}" for index in range(DIRECTORY_COUNT)]
for directory in directories:
    (launch_directory / directory).mkdir(parents=True)
os.chdir(launch_directory)
launcher = [respare, "run", "--ranks", "2", "--checkpoint-interval", "500ms", "--failure-timeout", "10s", "--"]
if is_control:
    launcher = ["mpiexec.openmpi", "--allow-run-as-root", "--oversubscribe", "--bind-to", "none", "-n", "2"]
job = subprocess.Popen(["timeout", "-k", "5", "45", *launcher, model, variant], stdin=subprocess.DEVNULL,
                       stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True)
created_files = []
# The outside writer creates a file in every second directory, shortly after the previous one has gone.
for index in range(1, DIRECTORY_COUNT if variant == "outside" else 0, 2):
    while os.path.exists(directories[index - 1]) and job.poll() is None:
        pass
    deadline = time.perf_counter() + index % 50 * 4e-6
    while time.perf_counter() < deadline:
        pass
    try:
        with open(f"{directories[index]}/result", "x") as file:
            file.write("data")
        created_files.append(file.name)
    except FileNotFoundError:
        pass
created_files += job.communicate()[0].split()
lost_files = [name for name in created_files if not os.path.exists(name)]
print(f"{variant} writer: status={job.returncode} created_count={len(created_files)} "
      f"lost_count={len(lost_files)}, expected lost_count=0")
sys.exit(1 if lost_files or job.returncode else 0)
