"""A job whose restart files are each below RLIMIT_FSIZE must survive one crash."""
import resource

from compile_and_compare import (
    compare_values,
    compile_source,
    create_directory,
    exit_with_result,
    get_job_result,
    is_control,
    run_mpiexec,
    start_job,
)

# A low limit keeps the shards small.
FILE_SIZE_LIMIT = 32 << 20
FILE_COUNT = 1000
FILE_BYTES = 40000

model, flag_directory = compile_source(uses_api=True), create_directory("flags")
command = [model, FILE_COUNT - 1, FILE_BYTES, FILE_BYTES]
expected = run_mpiexec("files", [*command, flag_directory], environment={"STEP_MICROSECONDS": "0"})
if not is_control:
    resource.setrlimit(resource.RLIMIT_FSIZE, (FILE_SIZE_LIMIT, FILE_SIZE_LIMIT))
job = start_job("files", [*command, flag_directory / "finish"],
                ["--snapshot", "regions", "--unprotected-directory", flag_directory], interval="1s", timeout=60)
if job.wait_for_saved_step(1):
    job.kill_node(job.get_live_nodes("worker")[0])
(flag_directory / "finish").touch()
compare_values("job under RLIMIT_FSIZE", (0, expected), get_job_result(job))
exit_with_result()
