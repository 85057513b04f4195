from compile_and_compare import (
    compare_values,
    compile_source,
    exit_with_result,
    get_job_result,
    is_control,
    kill_first_worker,
    start_job,
)

# The inherited pipe leaves the wrapper without an image.
WRAPPER = 'set -e; launch_directory=$PWD; cd "$(mktemp -d)"; exec 9< <(true); wait $!; "$0"; cp -r . "$launch_directory/run"'
model = compile_source("../regions-listing-omits-lost-temporary-files/model.c", uses_api=True)
job = start_job("launch", ["bash", "-c", WRAPPER, model], ["--snapshot", "regions"], 1, gate_steps=[90])
if not is_control:
    kill_first_worker(job, 90)
status, _ = get_job_result(job)
if status in (0, None) or "reads the temporary file" not in job.get_stderr_tail(20):
    names = sorted(path.name for path in job.output_directory.glob("run/*"))
    compare_values("files", (0, [f"history.{step}" for step in range(19, 100, 20)]), (status, names))
exit_with_result()
