"""The kernel grants a waiting process the lock at any release, however short."""
import re
from pathlib import Path

from compile_and_compare import *

queue = create_directory("job/queue")
job = Job(build_directory, work_directory / "job", ["--ranks", 1, "--checkpoint-interval", "10m"],
          [compile_source(mpi="mpich"), *(["increasing"] if is_control else [])], is_in_place=True, gate_steps=[5, 20])
require_precondition(job.wait_until(lambda: "locked" in job.stderr_path.read_text()), job.get_stderr_tail())
waiter = subprocess.Popen(["flock", queue, "true"])
atexit.register(terminate_process, waiter)
require_precondition(job.wait_until(lambda: re.search(rf"-> FLOCK .* {waiter.pid} ", Path("/proc/locks").read_text())), "no waiter")
job.open_gates(5)
require_precondition(job.wait_until(lambda: "listed" in job.stderr_path.read_text()), job.get_stderr_tail())
compare_values("status of the waiter while the program has the lock", None, waiter.poll())
job.open_gates()
compare_values("statuses of the job and of the waiter", (0, 0), (get_job_result(job)[0], waiter.wait(60)))
exit_with_result()
