from compile_and_compare import (
    case_directory,
    compare_values,
    exit_with_result,
    get_job_result,
    run_mpiexec,
    select_variants,
    start_job,
)

TIMEOUT_SECONDS = 20

for variant in select_variants("user", "predefined"):
    command = ["/usr/bin/python3", case_directory / "model.py", variant]
    expected = run_mpiexec(variant, command)
    job = start_job(variant, command, timeout=TIMEOUT_SECONDS)
    compare_values(f"{variant} operation", (0, expected), get_job_result(job))
exit_with_result()
