"""A parity node that becomes a worker holds two slots, but is one receiver of SIGTERM."""
import signal

from compile_and_compare import *

model = compile_source()
expected = run_mpiexec("termination", [model], environment={"STEP_MICROSECONDS": "0"})
# No event shows which of the two parity nodes will be promoted.
for index in range(2):
    options = ["--ranks", 2, "--ranks-per-node", 2, "--parity", 2, "--spares", int(is_control),
               "--checkpoint-interval", "250ms"]
    job = Job(build_directory, work_directory / f"parity-{index}", options, [model], gate_steps=[100])
    require_precondition(job.wait_for_saved_step(10), job.get_stderr_tail())
    agent_pids = {event["node"]: event["pid"] for event in job.read_events("node_started")}
    os.kill(agent_pids[job.get_live_nodes("parity")[index]], signal.SIGTERM)
    job.kill_node(job.get_live_nodes("worker")[0])
    compare_values(f"SIGTERM to parity node {index}", (0, expected), get_job_result(job))
exit_with_result()
