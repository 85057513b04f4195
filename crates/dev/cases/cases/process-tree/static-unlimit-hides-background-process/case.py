from compile_and_compare import *

model = compile_source("../csh-unlimit-hides-background-process/model.c", mpi="mpich")
job = start_job("job", [model, f"{work_directory}/command &"], ["--no-stage-relative-paths"], interval="100ms", timeout=80,
                gate_steps=[25, 100])


def count_refusals():
    return sum("background process" in event["reason"] for event in job.read_events("epoch_aborted"))


require_precondition(job.wait_for_saved_step(10), f"no epoch precedes the command: {job.get_stderr_tail()}")
job.open_gates(25)
require_precondition(job.wait_until(lambda: "started" in job.stderr_path.read_text()), job.get_stderr_tail())
earlier_count = count_refusals()
job.wait_until(lambda: job.has_saved_step(60) or count_refusals() >= earlier_count + 2)
compare_values("is an epoch saved beside the command", False, job.has_saved_step(60))
get_job_result(job)
exit_with_result()
