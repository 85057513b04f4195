import subprocess

from compile_and_compare import (
    compare_values,
    compile_source,
    exit_with_result,
    get_job_result,
    is_control,
    require_precondition,
    respare,
    start_job,
)

model = compile_source(uses_api=True)
job = start_job("job", [model], ["--snapshot", "regions"], interval="10m", failure_timeout="2s",
                timeout=200)


def wait_for_line(line):
    require_precondition(job.wait_until(lambda: line in job.stderr_path.read_text()), line)


wait_for_line("generation 0] step count 501\n")
if not is_control:
    # The drain saves an epoch, so the rollback undoes almost no work.
    node = job.get_live_nodes("worker")[1]
    subprocess.run([respare, "drain", "--output-directory", job.output_directory, str(node)],
                   check=True)
    wait_for_line("generation 1] step count 0\n")
job.process.terminate()
status, stdout = get_job_result(job)
require_precondition(status in (0, 143), f"{status=}")
compare_values("status and stdout after SIGTERM", (0, "stopped in order"), (status, stdout))
exit_with_result()
