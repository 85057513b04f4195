import compile_and_compare as case

SCRIPT = """GATE=$1
until [ -e $GATE/$RESPARE_RANK ] || [ -s $GATE/elected ]; do sleep 0.05; done
(flock -n 9 || exit; echo > $GATE/elected
 until [ -e done.0 ]; do sleep 0.1; done
 cat out.0 >> archive && rm out.0) 9< $GATE/lock &
$0 300 out.$RESPARE_RANK; touch done.$RESPARE_RANK; wait"""
model = case.compile_source("../../common/argument_appender.c")
gate = case.create_directory("gate")
(gate / "lock").touch()
(gate / "0").touch()
(case.create_directory("launch") / "archive").write_text("earlier job\n")
job = case.start_job("launch", ["bash", "-c", SCRIPT, model, gate],
                     ["--unprotected-directory", gate], timeout=60, gate_steps=[200])
case.require_precondition(job.wait_for_saved_step(60), job.get_stderr_tail())
(gate / "elected").unlink()
if not case.is_control:
    (gate / "0").rename(gate / "1")
case.kill_first_worker(job, 60)
case.require_precondition(case.get_job_result(job)[0] == 0, "the job failed")
archive = job.output_directory / "archive"
record_count = archive.read_text().count("\n") - 1 if archive.exists() else 0
case.compare_values("archived records", 300, record_count)
case.exit_with_result()
