"""A failed handover must not fence the healthy draining node while a source of its transfer is dead."""
import signal

from compile_and_compare import *

# The transfer of 256 MiB per node starts at the commit, and has no event of its own.
TRANSFER_START_SECONDS = 0.05

model = compile_source()
expected = run_mpiexec("handover", [model], rank_count=3, environment={"STEP_MICROSECONDS": "0"})
for variant in select_variants("SIGINT"):
    job = start_job(variant, [model], rank_count=3, interval="1h", timeout=80, gate_steps=[100])
    require_precondition(job.wait_for_saved_step(0), job.get_stderr_tail())
    drained_node, lost_node, _ = job.get_live_nodes("worker")
    agent_pids = {event["node"]: event["pid"] for event in job.read_events("node_started")}
    drain = subprocess.Popen([respare, "drain", "--output-directory", job.output_directory, str(drained_node)],
                             stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    atexit.register(terminate_process, drain)
    require_precondition(job.wait_until(lambda: len(job.read_events("epoch_saved")) > 1), job.get_stderr_tail())
    if is_control:
        require_precondition(job.wait_until(lambda: job.read_events("redundancy_restored")),
                             job.get_stderr_tail())
    time.sleep(TRANSFER_START_SECONDS)
    os.kill(agent_pids[lost_node], signal.Signals[variant])
    compare_values(f"{variant} during the handover", (0, expected), get_job_result(job))
exit_with_result()
