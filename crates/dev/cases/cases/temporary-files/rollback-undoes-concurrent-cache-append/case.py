from compile_and_compare import *

model = compile_source("../../common/argument_appender.c")
index_path = create_directory("home/.cache/kernels") / "index"
index_path.write_text("earlier entry\n")
os.environ["HOME"] = str(work_directory / "home")
os.environ["TMPDIR"] = str(create_directory("temporary"))
os.environ.pop("XDG_CACHE_HOME", None)
job = start_job("launch", [model, 500, index_path], rank_count=1, interval="2s", gate_steps=[300, 450])
require_precondition(job.wait_for_saved_step(30), job.get_stderr_tail())
saved_step = job.read_events("epoch_saved")[-1]["step"]
saved_size = index_path.stat().st_size
job.open_gates(300)
require_precondition(job.wait_until(lambda: index_path.stat().st_size > saved_size), "the job did not append after the cut")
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
