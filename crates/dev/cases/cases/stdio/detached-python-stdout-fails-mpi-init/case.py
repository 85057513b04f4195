from compile_and_compare import (
    case_directory,
    compare_values,
    exit_with_result,
    get_job_result,
    run_mpiexec,
    select_variants,
    start_job,
)

for variant in select_variants("exiting-hook default-hook", "attached"):
    command = ["/usr/bin/python3", case_directory / "model.py", variant]
    expected = run_mpiexec(variant, command)
    job = start_job(variant, command)
    compare_values(f"{variant}: status and stdout", (0, expected), get_job_result(job))
    compare_values(f"{variant}: traceback", False, "Traceback" in job.stderr_path.read_text())
exit_with_result()
