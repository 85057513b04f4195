"""A saved shard with more restart files of 1 MiB than RLIMIT_NOFILE must be rebuilt after one crash."""
import resource

from compile_and_compare import *

# A low limit keeps the shards small.
DESCRIPTOR_LIMIT = 160
FILE_COUNT = 170
# One large file avoids the case parity-reservation-exhausts-descriptors.
LARGE_FILE_BYTES = 16 << 20

model, flag_directory = compile_source(uses_api=True), create_directory("flags")
command = [model, FILE_COUNT, (1 << 20) - is_control, LARGE_FILE_BYTES]
expected = run_mpiexec("files", [*command, flag_directory], environment={"STEP_MICROSECONDS": "0"})
resource.setrlimit(resource.RLIMIT_NOFILE, (DESCRIPTOR_LIMIT, DESCRIPTOR_LIMIT))
job = start_job("files", [*command, flag_directory / "finish"],
                ["--snapshot", "regions", "--unprotected-directory", flag_directory], interval="3s", timeout=180)
kill_first_worker(job, 1)
(flag_directory / "finish").touch()
compare_values("job after one crash", (0, expected), get_job_result(job))
exit_with_result()
