"""No epoch may be saved beside the command, so that the restored rank starts it again and the archive is complete."""
from compile_and_compare import *

FIRST_GATE_STEP, GATE_STEP = 25, 100
COMMANDS = {
    "prlimit64": f"""tcsh -f -c 'unlimit -f {"stacksize" if is_control else ""} >& /dev/null; exec $argv'""",
    "setrlimit": f"""python3 -c 'import ctypes, os, sys
assert {is_control} or ctypes.CDLL(None).syscall(160, 10, (ctypes.c_long * 2)(-1, -1)) == 0
os.execvp(sys.argv[1], sys.argv[1:])'""",
}
script = work_directory / "archive.sh"
script.write_text(f"""echo begin > archive
echo started >&2
while [ -e "$GATE_FILE_{GATE_STEP}" ]; do sleep 0.2; done
echo end >> archive
""")


def count_refusals(job):
    return sum("background process" in event["reason"] for event in job.read_events("epoch_aborted"))


model = compile_source(mpi="mpich")
for variant in select_variants("prlimit64 setrlimit"):
    job = start_job(variant, [model, f"{COMMANDS[variant]} sh {script} &"], interval="100ms", timeout=80,
                    gate_steps=[FIRST_GATE_STEP, GATE_STEP])
    require_precondition(job.wait_for_saved_step(10), f"no epoch precedes the command: {job.get_stderr_tail()}")
    job.open_gates(FIRST_GATE_STEP)
    require_precondition(job.wait_until(lambda: "started" in job.stderr_path.read_text()), job.get_stderr_tail())
    earlier_count = count_refusals(job)
    job.wait_until(lambda: job.has_saved_step(60) or count_refusals(job) >= earlier_count + 2)
    compare_values(f"{variant}: is an epoch saved beside the command", False, job.has_saved_step(60))
    job.kill_node(job.get_live_nodes("worker")[0])
    job.open_gates()
    status, archive_path = get_job_result(job)[0], job.output_directory / "archive"
    compare_values(f"{variant}: status and archive", (0, "begin\nend\n"), (status, archive_path.exists() and archive_path.read_text()))
exit_with_result()
