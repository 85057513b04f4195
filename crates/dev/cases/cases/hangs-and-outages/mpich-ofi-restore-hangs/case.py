import os
import signal
import time

import compile_and_compare as case

os.environ["MPIR_CVAR_CH4_NETMOD"] = "ucx" if case.is_control else "ofi"
model = case.compile_source(mpi="mpich5")
job = case.start_job("job", [model], ["--replace-nodes"], 4, "100ms", "2s")


def wait_for_event(name, start_time):
    job.deadline = time.monotonic() + 20
    return job.wait_until(lambda: any(event["time"] > start_time for event in job.read_events(name)))


is_restored = True
for kill_count in range(1, 9):
    case.require_precondition(wait_for_event("epoch_saved", time.time()), "no epoch was saved")
    kill_time = time.time()
    job.kill_node(job.get_live_nodes("worker")[2])
    is_restored = wait_for_event("recovery_completed", kill_time)
    print(f"kill_count={kill_count}", flush=True)
    if not is_restored:
        print(job.get_stderr_tail(3))
        break
case.compare_values("restore has completed", True, is_restored)
job.process.send_signal(signal.SIGINT)
job.process.wait(20)
case.exit_with_result()
