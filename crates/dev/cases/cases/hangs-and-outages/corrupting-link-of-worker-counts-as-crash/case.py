from outage_job import OutageJob
from verdict import exit_with_bug, is_control, require_precondition

# After a TCP header of 32 bytes, a frame has its length twice, its checksum, two more lengths and a key.
KEY_OFFSET = 32 + 8 + 8 + 2


def has_reacted():
    if is_control:
        return job.read_events("recovery_started")
    reasons = [event["reason"] for event in job.read_events("node_fenced")]
    return job.get_job_result() or any(not reason.startswith("silent") for reason in reasons)


options = ["--parity", 1, "--spares", 2, "--checkpoint-interval", "500ms", "--failure-timeout", "5s"]
job = OutageJob(options, file_name="log", rank_count=2, host_count=5)
job.start_agents()
job.wait_until(lambda: len(job.read_events("epoch_saved")) >= 3, 100)
host = job.get_hosts("worker")[0]
limit = "numgen inc mod 1000000 0" if is_control else ""
job.run_on_host(host, f"nft 'add rule ip faults input tcp dport 21000 @th,{8 * KEY_OFFSET},32 "
                      f"0x{b'outp'.hex()} {limit} @th,{8 * KEY_OFFSET},8 set {ord('o') ^ 1}'")
require_precondition(job.wait_until(has_reacted, 200), "the job has not noticed the damage")
job.clear_input_rules(host)
job.end_path.touch()
job.wait_until(job.get_job_result, 100)
result = job.get_job_result() or "still running"
print(f"expected: a replaced node and success; got: {result}; {job.read_events('node_fenced')}")
if "a frame failed its checksum, after 4 restarts" in result:
    exit_with_bug("WRONG: a damaging link has used up the rollbacks for crashes of the program")
require_precondition(result == "succeeded: ", f"result={result}")
