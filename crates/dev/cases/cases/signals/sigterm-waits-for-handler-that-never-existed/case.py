import os
import signal
import time

from compile_and_compare import (
    Run,
    compare_values,
    compile_source,
    exit_with_result,
    is_control,
    require_precondition,
    respare,
    start_job,
    work_directory,
)

KILL_WAIT_SECONDS = 30
model = compile_source(uses_api=True)


def start_terminated_run(variant):
    """Returns the launcher that has got SIGTERM, and the path of the program's file."""
    job = run = start_job(variant, [model], ["--snapshot", "regions"], rank_count=2 if variant == "take_over" else 1,
                          interval="10m", timeout=120, gate_steps=[2, 3])
    require_precondition(job.wait_until(lambda: job.read_events("epoch_saved")), "no epoch is saved")
    if is_control:
        pass
    elif variant == "take_over":
        run = Run([respare, "run", "--take-over", *job.process.args[2:]], job.launch_directory, 120,
                  log_prefix=work_directory / "successor", environment=job.gates.variables)
    elif variant == "lost_worker":
        job.kill_node(job.get_live_nodes("worker")[0])
    else:
        os.kill(job.read_events("rank_started")[0]["pid"], signal.SIGKILL)
    require_precondition(is_control or run.wait_until(lambda: job.read_events("recovery_completed")), "no recovery has completed")
    job.open_gates(2)
    require_precondition(run.wait_until(lambda: "the restart is written" in run.stderr_path.read_text()), "step 2 has not run")
    run.process.terminate()
    run.deadline = time.monotonic() + KILL_WAIT_SECONDS
    return run, job.output_directory / "restart"


runs = {variant: start_terminated_run(variant) for variant in ["lost_worker", "crashed_rank", "take_over"]}
for variant, (run, path) in runs.items():
    run.wait_until(lambda: False)
    compare_values(f"{variant}: status and file", (143, True), (run.process.poll(), path.exists()))
exit_with_result()
