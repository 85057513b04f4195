import os

from outage_job import OutageJob
from verdict import exit_with_bug, is_control, require_precondition

# The timeout of a hang is 15 failure timeouts.
HANG_TIMEOUT_SECONDS = int(os.environ.get("HANG_SECONDS", "22"))

options = ["--failure-timeout", "500ms", "--checkpoint-interval", "500ms", "--snapshot", "regions"]
job = OutageJob([*options, "--parity", 1, "--spares", 1], rank_count=2, host_count=4)
job.command = [job.work_directory / "polling_model", job.end_path, *["wait"] * is_control]
job.add_mpi_network()
job.start_agents()
job.wait_for_event("epoch_saved", 3)
host = job.get_hosts("worker")[1]
# The length excludes bare acknowledgements, so the reset loses a message.
rule = "iifname eth1 meta l4proto tcp meta length > 60 counter reject with tcp reset"
job.run_on_host(host, f"nft 'add rule ip faults input {rule}'")
job.require_condition("has_reset",
                      lambda: "packets 0" not in job.run_on_host(host, "nft list ruleset"))
job.clear_input_rules(host)
if not job.wait_until(lambda: job.read_events("recovery_started"), HANG_TIMEOUT_SECONDS):
    print(*job.read_events()[-3:], job.run_command("status"), sep="\n")
    epoch_count = len(job.read_events("epoch_saved"))
    has_epoch = job.wait_until(lambda: len(job.read_events("epoch_saved")) > epoch_count, 2)
    require_precondition(not has_epoch, "no message was lost")
    exit_with_bug("WRONG: ranks with regions poll for a lost message, without a rollback")
job.end_path.touch()
job.wait_for_event("job_finished")
job.check_value("result", job.get_job_result(), "succeeded: ")
