from compile_and_compare import *

job = start_job("job", [compile_source(), "wrapper"], rank_count=1, timeout=120, gate_steps=[30, 60])
for recovery_count, step in enumerate([] if is_control else [20, 50]):
    require_precondition(job.wait_for_saved_step(step), job.get_stderr_tail())
    require_precondition(job.wait_until(lambda: job.has_full_redundancy() and job.count_epochs_after_recovery(recovery_count)),
                         job.get_stderr_tail())
    job.kill_node(job.get_live_nodes("worker")[0])
    job.open_gates(step + 10)
compare_values("status and queues", (0, "0 3 60000 1 ;5 6 ;7 ;8 100000 9 ;"), get_job_result(job))
compare_values("warning", not is_control, "get another source address" in job.stderr_path.read_text())
exit_with_result()
