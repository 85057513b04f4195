import os
import time

from outage_job import OutageJob
from verdict import exit_with_bug, is_control, require_precondition

interval = os.environ.get("INTERVAL", "30m")
options = ["--failure-timeout", "1s", "--checkpoint-interval", interval]
job = OutageJob([*options, "--parity", 1, "--spares", 0], rank_count=2, host_count=3)
job.command = [job.work_directory / "serial_model", job.end_path]
job.add_mpi_network()
job.start_agents()
job.wait_for_steps(40)
if not is_control:
    job.configure_switch_ports("fabric", "down")
    time.sleep(0.3)
    job.configure_switch_ports("fabric", "up")
job.wait_for_steps(100)
require_precondition(not job.read_events("recovery_started"), "a rollback precedes the long step")
job.end_path.touch()
job.wait_until(lambda: job.get_job_result() or job.read_events("recovery_started"), 200)
events = job.read_events("recovery_started", "rank_lost", "job_finished")
print(*events, sep="\n")
if any("since an outage of a network port" in str(event) for event in job.read_events()):
    exit_with_bug("WRONG: a healthy job rolls back in a long step, 100 steps after a port's flap")
require_precondition(job.get_job_result() == "succeeded: ", f"result={job.get_job_result()}")
