import subprocess

from compile_and_compare import (
    compare_values,
    compile_source,
    exit_with_result,
    require_precondition,
    respare,
    start_job,
)

unmodified = compile_source()
linked = compile_source(uses_api=True, options=["-Wl,--no-as-needed", "-lrespare"], output_name="model-with-api")
for name, model, options, expected in (
    ("unmodified", unmodified, [], (2, True, 1)),
    ("stop-signal", unmodified, ["--stop-signal", "USR1"], (2, True, 0)),
    ("linked", linked, [], (0, False, 0)),
):
    job = start_job(name, [model], ["--snapshot", "image", "--min-extra-nodes", 3, *options], gate_steps=[2])
    require_precondition(job.wait_for_saved_step(2), f"no epoch is saved: {job.get_stderr_tail()}")
    stop = subprocess.run([respare, "stop", "--output-directory", job.output_directory], capture_output=True, text=True, timeout=30, check=False)
    # This loss makes the job request the stop itself.
    job.kill_node(job.get_live_nodes("spare")[0])
    require_precondition(job.wait_until(lambda job=job: job.read_events("node_fenced")), "the spare is not fenced")
    epoch_count = len(job.read_events("epoch_saved")) + 3
    require_precondition(job.wait_until(lambda job=job, count=epoch_count: len(job.read_events("epoch_saved")) >= count), "no later epoch")
    require_precondition(job.wait_for_exit() == 0, f"the job has failed: {job.get_stderr_tail()}")
    warning_count = job.stderr_path.read_text().count("cannot see the request to stop")
    compare_values(f"{name}: status and advice of stop, and the job's warnings", expected,
                   (stop.returncode, "--signal" in stop.stderr, warning_count))
exit_with_result()
