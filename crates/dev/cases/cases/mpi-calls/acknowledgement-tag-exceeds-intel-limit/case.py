import os

from compile_and_compare import (
    compare_values,
    compile_source,
    exit_with_result,
    get_job_result,
    mpi_directory,
    run_mpiexec,
    select_variants,
    start_job,
)

EPOCH_COUNT = 2

os.environ["I_MPI_ROOT"] = f"{mpi_directory}/intel"
os.environ["PATH"] += f":{mpi_directory}/intel/bin"
model = compile_source(mpi="intel", options=["-w"])
for variant in select_variants("many_requests", "one_request"):
    expected = run_mpiexec(variant, [model, variant], mpi="intel")
    job = start_job(variant, [model, variant], gate_steps=[1])
    job.wait_until(lambda: "send is pending" in job.stderr_path.read_text())
    min_epoch_count = len(job.read_events("epoch_saved")) + EPOCH_COUNT
    job.wait_until(lambda: len(job.read_events("epoch_saved")) >= min_epoch_count)
    compare_values(variant, (0, expected), get_job_result(job))
    print(*(line for line in job.stderr_path.read_text().splitlines() if "tag, value" in line))
exit_with_result()
