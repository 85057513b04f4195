from compile_and_compare import (
    compare_values,
    compile_source,
    exit_with_result,
    get_job_result,
    is_control,
    require_precondition,
    start_job,
)

# A wrapper with over 64 MiB has no image.
WRAPPER = "import subprocess, sys; data = b'x' * (80 << 20); exit(subprocess.call(sys.argv[1:]))"
wrapper = [] if is_control else ["python3", "-c", WRAPPER]
command = [*wrapper, compile_source(uses_api=True)]
job = start_job("job", command, ["--snapshot", "regions"], rank_count=1)
result = get_job_result(job)
require_precondition(job.read_events("epoch_saved"), "no epoch was saved")
compare_values("status and the writer's stdout", (0, "finished"), result)
exit_with_result()
