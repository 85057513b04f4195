import os
import socket
import threading
import time

from outage_job import OutageJob
from verdict import exit_with_bug, is_control

SERVER_ADDRESS = "10.29.0.254"


def send_data(connection):
    with connection:
        for _ in range(30):
            connection.send(b"x")
            time.sleep(0.1)


def serve_requests(listener):
    while True:
        threading.Thread(target=send_data, args=[listener.accept()[0]], daemon=True).start()


options = ["--failure-timeout", "500ms", "--checkpoint-interval", "1h"]
options += ["--snapshot", "regions"] * ("IMAGES" not in os.environ)
job = OutageJob([*options, "--parity", 1, "--spares", 1], rank_count=2, host_count=4)
listener = socket.create_server((SERVER_ADDRESS, 22000))
threading.Thread(target=serve_requests, args=[listener], daemon=True).start()
job.command = [job.work_directory / "polling_model", job.end_path]
job.command += [SERVER_ADDRESS] * (not is_control)
job.add_mpi_network()
job.start_agents()
job.require_condition("has_long_step", lambda: any(
    "long step" in agent.stderr_path.read_text() for agent in job.all_agents))
# The timeout of a hang is 15 failure timeouts, or 4 times the longest pause.
if job.wait_until(lambda: job.read_events("recovery_started"), 25):
    print(*job.read_events("rank_lost", "node_fenced", "recovery_started"), sep="\n")
    exit_with_bug("WRONG: a job without a fault has been rolled back")
job.end_path.touch()
job.wait_for_event("job_finished")
job.check_value("result", job.get_job_result(), "succeeded: ")
