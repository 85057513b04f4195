from compile_and_compare import *

# With the pipe, a restore of regions repeats the script.
SCRIPT = 'exec 9<<< ""; set -e; text=$(head -c 1 uncopied); echo "has read" >&2; while [ -e "$GATE_FILE_0" ]; do sleep 0.05; done; "$1" 200; echo $text'
model = compile_source("../../common/argument_printer.c", uses_api=True)
input_path = create_directory("append") / "uncopied"
with input_path.open("wb") as file:
    file.write(b"1")
    file.truncate(300 << 20)
job = start_job("append", ["bash", "-c", SCRIPT, "wrapper", model], ["--snapshot", "regions"], rank_count=1, gate_steps=[0, 150])
require_precondition(job.wait_until(lambda: "has read" in job.stderr_path.read_text()), job.get_stderr_tail())
if not is_control:
    with input_path.open("ab") as file:
        file.write(b"record")
job.open_gates(0)
require_precondition(job.wait_for_saved_step(1), job.get_stderr_tail())
kill_first_worker(job, 30)
status, text = get_job_result(job)
compare_values("early append", (0, "1"), (status, text[-1:]))
exit_with_result()
