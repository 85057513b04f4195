from compile_and_compare import *

model = compile_source()
index_path = create_directory("temporary") / "index"
index_path.write_text("earlier entry\n")
os.environ["TMPDIR"] = str(index_path.parent)
job = start_job("launch", [model, index_path], rank_count=1, interval="2s", gate_steps=[400])
require_precondition(job.wait_for_saved_step(30), job.get_stderr_tail())
saved_step = job.read_events("epoch_saved")[-1]["step"]
with index_path.open("a") as file:
    file.write("entry of another process\n")
if not is_control:
    job.kill_node(job.get_live_nodes("worker")[0])
status = get_job_result(job)[0]
restored_steps = [event["step"] for event in job.read_events("recovery_started")]
require_precondition(is_control or restored_steps[:1] == [saved_step], f"{restored_steps=}, expected step {saved_step}")
entry_count = index_path.read_text().count("entry of another process\n")
compare_values("entries of the other process", "status=0 entry_count=1", f"{status=} {entry_count=}")
exit_with_result()
