import resource

from compile_and_compare import *

descriptor_limit = min(20000, resource.getrlimit(resource.RLIMIT_NOFILE)[1])
resource.setrlimit(resource.RLIMIT_NOFILE, (descriptor_limit, descriptor_limit))
command = [compile_source(uses_api=True), descriptor_limit * (1 if is_control else 3) // 20]
expected = run_mpiexec("files", command, 4, environment={"STEP_MICROSECONDS": "0"})
job = start_job("files", command, ["--snapshot", "regions", "--ranks-per-node", 4], rank_count=4, timeout=90)
compare_values("restart files", (0, expected), get_job_result(job))
print(f"  saved_epoch_count={len(job.read_events('epoch_saved'))}")
exit_with_result()
