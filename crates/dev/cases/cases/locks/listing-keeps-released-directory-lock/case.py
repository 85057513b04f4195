"""Another process must get the lock after the program has released it."""
from compile_and_compare import *

(create_directory("job/queue") / "m").touch()
job = Job(build_directory, work_directory / "job", ["--ranks", 1, "--checkpoint-interval", "10m"],
          [compile_source(mpi="mpich"), "queue/z" if is_control else "queue/a"], is_in_place=True, gate_steps=[50])
require_precondition(job.wait_until(lambda: "unlocked" in job.stderr_path.read_text()), job.get_stderr_tail())
status = subprocess.call(["flock", "--wait", "20", work_directory / "job/queue", "true"])
job.open_gates()
job_status, stdout = get_job_result(job)
print(stdout)
compare_values("statuses of the other flock and of the job", (0, 0), (status, job_status))
exit_with_result()
