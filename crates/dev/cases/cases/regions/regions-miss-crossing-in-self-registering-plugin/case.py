from compile_and_compare import (
    compare_values,
    compile_source,
    exit_with_result,
    is_control,
    select_variants,
    start_job,
)

for mpi in select_variants("openmpi mpich5"):
    model = compile_source(mpi=mpi, options=["-rdynamic"], uses_api=True)
    plugin = compile_source("plugin.c", mpi, ["-shared", "-fPIC"])
    variant = "crossing_with_lookup" if is_control else "crossing"
    job = start_job(mpi, [model, variant, plugin], ["--snapshot", "regions"], timeout=20)
    actual = (job.wait_for_exit(), "in flight" in job.stderr_path.read_text())
    compare_values(f"{mpi}: crossing is reported", (1, True), actual)
exit_with_result()
