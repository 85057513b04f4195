from compile_and_compare import (
    compare_values,
    compile_source,
    create_directory,
    exit_with_result,
    get_job_result,
    is_control,
    require_precondition,
    start_job,
)

gate_directory = create_directory("gates")
command = [compile_source(uses_api=True), "append" if is_control else "update", gate_directory / "release"]
job = start_job("log", command, ["--unprotected-directory", gate_directory], rank_count=1, timeout=90)
require_precondition(job.wait_until(lambda: job.read_events("epoch_saved")), "no epoch was saved")
(gate_directory / "release").touch()
compare_values("status", 0, get_job_result(job)[0])
exit_with_result()
