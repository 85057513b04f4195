from compile_and_compare import (
    compare_values,
    compile_source,
    exit_with_result,
    get_job_result,
    is_control,
    require_precondition,
    run_mpiexec,
    start_job,
    work_directory,
)

model = compile_source(uses_api=True)
for variant, rank_count in ("private", 1), ("shared", 2):
    if is_control:
        require_precondition(get_job_result(start_job(variant, [model, variant], rank_count=rank_count))[0] == 0, "the job fails")
    else:
        run_mpiexec(variant, [model, variant], rank_count)
    directory = next(work_directory.glob(f"{variant}*/**/frames"))
    files = {path.name: path.read_text() for path in directory.iterdir() if path.is_file()}
    compare_values(f"{variant} files", {"log": "01", "log.idx": "01"}, files)
exit_with_result()
