import os
import time

from outage_job import OutageJob
from verdict import exit_with_bug, is_control, require_precondition

TIMEOUT_SECONDS = int(os.environ.get("HANG_SECONDS", "45"))
# After a TCP header of 32 bytes, a frame has its length twice, its checksum, two more lengths and a key.
KEY_OFFSET = 32 + 8 + 8 + 2


def count_steps():
    return sum(agent.stderr_path.read_text().count("step\n") for agent in job.all_agents)


options = ["--parity", 1, "--spares", 1, "--checkpoint-interval", "500ms",
           "--failure-timeout", "1s", "--unrecoverable-timeout", "20s"]
job = OutageJob(options, file_name="log", rank_count=2, host_count=4)
job.start_agents()
job.wait_for_event("epoch_saved", 3)
host = job.get_hosts("worker")[0]
action = "reject with tcp reset" if is_control else "drop"
job.run_on_host(host, f"""nft '
    add set ip faults ports {{ type inet_service; flags dynamic; size 1; }}
    add rule ip faults input tcp dport 21000 @th,{8 * KEY_OFFSET},32 0x{b"outp".hex()} \\
        add @ports {{ tcp sport }}
    add rule ip faults input tcp dport 21000 tcp sport @ports {action}'""")
has_matched = job.wait_until(
    lambda: "elements" in job.run_on_host(host, "nft list set ip faults ports"), 30)
require_precondition(has_matched, "no packet has matched")
epoch_count = len(job.read_events("epoch_saved"))
if not job.wait_until(lambda: len(job.read_events("epoch_saved")) > epoch_count + 1,
                      TIMEOUT_SECONDS):
    step_count = count_steps()
    time.sleep(2)
    print(*job.read_events()[-4:], sep="\n")
    print(f"steps in 2 s: {count_steps() - step_count}; result={job.get_job_result()!r}")
    print(job.run_command("status"))
    exit_with_bug("WRONG: the job hangs after one dropped connection")
job.end_path.touch()
job.wait_for_event("job_finished")
job.check_value("result", job.get_job_result(), "succeeded: ")
