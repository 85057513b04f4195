from compile_and_compare import (
    Job,
    build_directory,
    compare_values,
    compile_source,
    exit_with_result,
    get_job_result,
    is_control,
    require_precondition,
    respare,
    work_directory,
)

model, outage_path = compile_source("../../process-tree/csh-unlimit-ends-job/model.c"), work_directory / "outage"
options = "--ranks 3 --parity 1 --spares 0 --checkpoint-interval 250ms --failure-timeout 1s --unrecoverable-timeout 10s"
command = f"[ ! -e {outage_path} ] && exec {respare} agent --join {options} -- {model}"
if not is_control:
    outage_path.touch()
job = Job(build_directory, work_directory / "job", [*options.split(), "--spare-timeout", "10s", "--spare-command", command], [model],
          timeout=90, gate_steps=[60], environment={"OMPI_MCA_mpi_yield_when_idle": "1"})
require_precondition(job.wait_for_saved_step(1), job.get_stderr_tail())
job.kill_node(job.get_live_nodes("worker")[0])
require_precondition(job.wait_until(lambda: job.has_full_redundancy() and job.count_epochs_after_recovery(1)), job.get_stderr_tail())
require_precondition(is_control or job.wait_until(lambda: len(job.read_events("spare_request_failed")) >= 4), job.get_stderr_tail())
outage_path.unlink(missing_ok=True)
job.kill_node(job.get_live_nodes("worker")[0])
compare_values("status", 0, get_job_result(job)[0])
exit_with_result()
