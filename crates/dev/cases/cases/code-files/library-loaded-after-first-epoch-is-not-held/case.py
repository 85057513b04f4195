from compile_and_compare import *


def compile_plugin(forcing, name):
    return compile_source("plugin.c", "mpich", ["-shared", "-fPIC", f"-DFORCING={forcing}"], output_name=name)


def wait_for_new_epoch():
    """Returns directly after an epoch that has started after this call, so that the next one is an interval away."""
    epoch = max(event["epoch"] for event in job.read_events("epoch_started"))
    is_saved = job.wait_until(lambda: any(event["epoch"] > epoch for event in job.read_events("epoch_saved")))
    require_precondition(is_saved, f"no epoch follows epoch {epoch}: {job.get_stderr_tail()}")


plugin, rebuilt_plugin = compile_plugin(1, "plugin.so"), compile_plugin(1000, "rebuilt.so")
job = start_job("job", [compile_source(mpi="mpich"), plugin], rank_count=1, interval="3s", timeout=90, gate_steps=[1, 20])
require_precondition(job.wait_for_saved_step(0), f"no epoch was saved: {job.get_stderr_tail()}")
job.open_gates(1)
require_precondition(job.wait_until(lambda: "is loaded" in job.stderr_path.read_text()), "the plugin is not loaded")
wait_for_new_epoch()
rebuilt_plugin.replace(plugin)
kill_first_worker(job, 0)
compare_values("status and sum", (0, "sum=29"), get_job_result(job))
exit_with_result()
