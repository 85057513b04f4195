import pathlib

from compile_and_compare import (
    compare_values,
    compile_source,
    create_directory,
    exit_with_result,
    get_job_result,
    is_control,
    require_precondition,
    select_variants,
    start_job,
)


def wait_for_epochs(job, epoch_count):
    expected_count = len(job.read_events("epoch_saved")) + epoch_count
    return job.wait_until(lambda: len(job.read_events("epoch_saved")) >= expected_count)


def run_variant(model, name):
    directory = create_directory(f"{name}-control")
    jobs = [start_job(name, [model, "helpers", directory], timeout=90)]
    require_precondition(jobs[0].wait_for_saved_step(20), jobs[0].get_stderr_tail())
    if not is_control:
        # The process ids of this namespace wrap around, as they do after kernel.pid_max processes and threads.
        first_id = int((directory / "helper-ids").read_text().split()[0])
        pathlib.Path("/proc/sys/kernel/ns_last_pid").write_text(str(first_id))
    if name == "own-thread":
        (directory / "start-thread").touch()
    else:
        jobs.append(start_job("second", [model, "writer", directory], timeout=90))
        require_precondition(jobs[1].wait_for_saved_step(20), jobs[1].get_stderr_tail())
    wait_for_epochs(jobs[0], 5)
    (directory / "stop").touch()
    compare_values(f"{name}: exit statuses", [0] * len(jobs), [get_job_result(job)[0] for job in jobs])


model_path = compile_source(options=["-pthread"])
for variant in select_variants("own-thread other-job"):
    run_variant(model_path, variant)
exit_with_result()
