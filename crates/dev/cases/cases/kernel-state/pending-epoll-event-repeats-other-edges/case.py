from compile_and_compare import *

job = start_job("launch", [compile_source(), "consumed" if is_control else "pending"], gate_steps=[300])
kill_first_worker(job, 30)
require_precondition(job.wait_until(lambda: job.read_events("recovery_started")), "no recovery started")
compare_values("events", (0, "first_event_count=1 second_event_count=1"), get_job_result(job))
exit_with_result()
