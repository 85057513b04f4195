from compile_and_compare import (
    compare_values,
    compile_source,
    exit_with_result,
    get_job_result,
    is_control,
    select_variants,
    start_job,
)

for mpi in select_variants("openmpi mpich5"):
    model = compile_source(mpi=mpi, options=["-rdynamic"], uses_api=True)
    plugin = compile_source("plugin.c", mpi, ["-shared", "-fPIC"])
    variant = "balanced" if is_control else "lookup_on_root"
    job = start_job(mpi, [model, variant, plugin], ["--snapshot", "regions"], timeout=20)
    compare_values(f"{mpi}: balanced messages", (0, "20"), get_job_result(job))
exit_with_result()
