import os

from compile_and_compare import (
    compare_values,
    compile_source,
    exit_with_result,
    get_job_result,
    is_control,
    require_precondition,
    run_mpiexec,
    start_job,
)

if not is_control:
    os.environ["MPIR_CVAR_ALLREDUCE_COMPOSITION"] = "1"
model = compile_source("../reduction-order-differs-from-mpiexec/model.c", "mpich5", uses_api=True)
outputs = {run_mpiexec("sums", [model], 5, "mpich5") for _ in range(2)}
require_precondition(len(outputs) == 1, f"the output varies under mpiexec: {outputs}")
job = start_job("sums", [model], ["--ranks-per-node", 5, "--snapshot", "image"], rank_count=5, interval="1m")
status, output = get_job_result(job)
require_precondition(status == 0, f"the job has {status=}")
compare_values("digests of the sums", outputs.pop(), output)
exit_with_result()
