from compile_and_compare import *

# The repeated loop prints only once the rank has resumed, since respare discards the output of an initialization.
WRAPPER = """[ -n "$CONTROL" ] || exec 7< <(echo)
(until [ -e "$TRIGGER_PATH" ]; do sleep 0.05; done; echo "monitor line"; echo "printed" >&2) &
"$@" && wait
"""
os.environ["TRIGGER_PATH"] = str(trigger_path := work_directory / "trigger")
model = compile_source("../repeated-initialization-sees-edited-private-file/model.c", mpi="mpich", uses_api=True)
(work_directory / "forcing").write_text("1\n")
job = start_job("job", ["bash", "-c", WRAPPER, "bash", model, work_directory / "forcing"], ["--snapshot", "regions"],
                rank_count=1, gate_steps=[10, 20, 30])
require_precondition(job.wait_for_saved_step(10), job.get_stderr_tail())
trigger_path.touch()
require_precondition(job.wait_until(lambda: "printed" in job.stderr_path.read_text()), job.get_stderr_tail())
trigger_path.unlink()
job.open_gates(10)
require_precondition(job.wait_for_saved_step(20), job.get_stderr_tail())
job.kill_node(job.get_live_nodes("worker")[0])
require_precondition(job.wait_until(lambda: job.read_events("recovery_completed")), job.get_stderr_tail())
trigger_path.touch()
job.open_gates(20)
require_precondition(job.wait_for_saved_step(30), job.get_stderr_tail())
status, text = get_job_result(job)
compare_values("status and line count", (0, 1), (status, text.count("monitor line")))
exit_with_result()
