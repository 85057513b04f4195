from compile_and_compare import (
    compare_values,
    compile_source,
    exit_with_result,
    get_job_result,
    is_control,
    require_precondition,
    start_job,
    work_directory,
)

FIRST_GATE_STEP, GATE_STEP = 25, 100
COMMANDS = {
    "tcsh": f"""tcsh -f -c 'unlimit -f {"stacksize" if is_control else ""} >& /dev/null; exec $argv'""",
    "bash": f"""bash -c 'ulimit {"-x" if is_control else "-x unlimited"} && exec "$@"' bash""",
    "prlimit": f"""prlimit {"" if is_control else "--locks=unlimited"}""",
}
script = work_directory / "archive.sh"
script.write_text(f'echo started >&2\nwhile [ -e "$GATE_FILE_{GATE_STEP}" ]; do sleep 0.2; done\n')
model = compile_source("../csh-unlimit-hides-background-process/model.c", mpi="mpich")


def check_variant(variant):
    job = start_job(variant, [model, f"{COMMANDS[variant]} sh {script} &"], ["--no-stage-relative-paths"], interval="100ms",
                    timeout=80, gate_steps=[FIRST_GATE_STEP, GATE_STEP])

    def count_refusals():
        return sum("background process" in event["reason"] for event in job.read_events("epoch_aborted"))

    require_precondition(job.wait_for_saved_step(10), f"no epoch precedes the command: {job.get_stderr_tail()}")
    job.open_gates(FIRST_GATE_STEP)
    require_precondition(job.wait_until(lambda: "started" in job.stderr_path.read_text()), job.get_stderr_tail())
    earlier_count = count_refusals()
    job.wait_until(lambda: job.has_saved_step(60) or count_refusals() >= earlier_count + 2)
    compare_values(f"{variant}: is an epoch saved beside the command", False, job.has_saved_step(60))
    compare_values(f"{variant}: status", 0, get_job_result(job)[0])


for name in COMMANDS:
    check_variant(name)
exit_with_result()
