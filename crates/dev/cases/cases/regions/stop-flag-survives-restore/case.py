from compile_and_compare import *

job = start_job("stop", [compile_source(uses_api=True)], interval="1h", timeout=120)
require_precondition(job.wait_until(lambda: job.read_events("epoch_saved")), "no epoch was saved in an MPI call")
subprocess.run([respare, "stop", "--output-directory", job.output_directory], check=True, timeout=30)
require_precondition(job.wait_until(lambda: len(job.read_events("epoch_saved")) > 1), "the stop epoch was not saved")
kill_first_worker(job, 0)
compare_values("checkpoint calls", (0, "ranks that stopped in the first call: 2"), get_job_result(job))
exit_with_result()
