from compile_and_compare import (
    compare_values,
    compile_source,
    exit_with_result,
    get_job_result,
    run_mpiexec,
    select_variants,
    start_job,
)

model = compile_source(options=["-pthread"])
for variant in select_variants("stat", "pause"):
    expected = run_mpiexec(variant, [model, variant])
    job = start_job(variant, [model, variant])
    result = get_job_result(job)
    print(*(line for line in job.stderr_path.read_text().splitlines() if "another thread" in line))
    compare_values(variant, (0, expected), result)
exit_with_result()
