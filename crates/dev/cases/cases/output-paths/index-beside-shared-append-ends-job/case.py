from compile_and_compare import *

job = start_job("launch", [compile_source(uses_api=True), "private" if is_control else "shared"])
compare_values("exit status", 0, get_job_result(job)[0])
for name, expected in [("field.dat", "data\n"), ("field.dat.idx", "index\n")]:
    path = job.output_directory / name
    compare_values(name, expected, path.read_text() if path.exists() else None)
exit_with_result()
