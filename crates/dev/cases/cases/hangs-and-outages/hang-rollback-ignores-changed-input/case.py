from outage_job import OutageJob
from verdict import exit_with_bug, is_control

options = ["--failure-timeout", "500ms", "--checkpoint-interval", "1h"]
job = OutageJob([*options, "--parity", 1, "--spares", 0], rank_count=1, host_count=3)
wait_path, input_path = job.work_directory / "wait", job.launch_directory / "input"
job.command = [job.work_directory / "waiting_model", wait_path, job.end_path]
input_path.write_bytes(b"1" * (32 << 20))


def has_hang_response():
    stderr = "".join(agent.stderr_path.read_text() for agent in job.all_agents)
    return "have waited in MPI" in stderr or job.read_events("rank_lost")


job.start_agents()
job.wait_for_event("epoch_saved")
if not is_control:
    input_path.write_bytes(b"2")
wait_path.touch()
job.require_condition("has_hang_response", has_hang_response)
job.end_path.touch()
job.wait_for_event("job_finished")
print(*job.read_events("rank_lost", "job_finished"), sep="\n")
if job.get_job_result() != "succeeded: ":
    exit_with_bug("WRONG: the rollback for a long MPI call has ended the job")
