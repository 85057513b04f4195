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

EXPECTED_STATUSES = {"kill": 0, "exit": 3}
model = compile_source(uses_api=True)
wrapper = [] if is_control else ["sh", "-c", '"$@"; exit', "wrapper"]
trigger_directory, jobs = create_directory("triggers"), {}
options = ["--snapshot", "regions", "--unprotected-directory", trigger_directory]
for variant in EXPECTED_STATUSES:
    (trigger_directory / variant).touch()
    command = [*wrapper, model, variant, trigger_directory / variant]
    jobs[variant] = start_job(variant, command, options, rank_count=1, failure_timeout="2s",
                              timeout=20)
for variant, job in jobs.items():
    status, _ = get_job_result(job)
    require_precondition(job.read_events("epoch_saved"), f"{variant} has saved no epoch")
    compare_values(f"{variant} in the writer: status", EXPECTED_STATUSES[variant], status)
exit_with_result()
