from outage_job import OutageJob
from verdict import exit_with_bug, is_control, require_precondition

OUTAGE_SECONDS = 20
# The byte follows a TCP header of 32 bytes, and the prefix of a frame or the magic of a greeting.
BYTE_OFFSET = 32 + 17

options = ["--parity", 1, "--spares", 1, "--checkpoint-interval", "500ms"]
job = OutageJob(options, file_name="log", rank_count=2, host_count=4)
job.add_mpi_network()
job.start_agents()
has_epochs = job.wait_until(lambda: len(job.read_events("epoch_saved")) >= 3, 100)
require_precondition(has_epochs, "fewer than 3 epochs")
action = "drop" if is_control else f"@th,{8 * BYTE_OFFSET},16 set 0x5aa5"
rule = f"iifname eth0 meta l4proto tcp meta length > 72 {action}"
for host in job.holders:
    job.run_on_host(host, f"nft 'add rule ip faults input {rule}'")
job.wait_until(job.have_agents_exited, OUTAGE_SECONDS)
for host in job.holders:
    job.clear_input_rules(host)
job.end_path.touch()
job.wait_until(job.have_agents_exited, 100)
statuses = [agent.poll() for agent in job.all_agents]
print(f"expected: success; got: result={job.get_job_result()!r} statuses={statuses}")
if job.get_job_result() != "succeeded: ":
    stderr_text = "".join(agent.stderr_path.read_text() for agent in job.all_agents)
    require_precondition("have exited" in stderr_text, "no agent has reported an exit")
    exit_with_bug("WRONG: live agents were taken for exited")
