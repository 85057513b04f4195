from compile_and_compare import (
    case_directory,
    compare_values,
    exit_with_result,
    get_job_result,
    run_mpiexec,
    select_variants,
    start_job,
)

for variant in select_variants("nonblocking", "blocking"):
    command = ["/usr/bin/python3", case_directory / "model.py", variant]
    expected = run_mpiexec(variant, command)
    job = start_job(variant, command)
    compare_values(f"{variant} duplicate", (0, expected), get_job_result(job))
    print(*(line for line in job.stderr_path.read_text().splitlines() if "MPI.Exception" in line))
exit_with_result()
