import compile_and_compare as case

SCRIPT = 'exec 7< "$1"; "$0" 7<&-; cat <&7'
path = case.create_directory("inputs") / "list"
path.write_text("1")
job = case.start_job("launch", ["bash", "-c", SCRIPT, case.compile_source(), path], rank_count=1, gate_steps=[200])
case.require_precondition(job.wait_for_saved_step(1), job.get_stderr_tail())
with path.open("a") as file:
    file.write("2")
if not case.is_control:
    case.kill_first_worker(job, 100)
case.compare_values("list", (0, "12"), case.get_job_result(job))
case.exit_with_result()
