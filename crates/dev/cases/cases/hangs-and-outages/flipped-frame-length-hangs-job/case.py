import os
import time

from outage_job import OutageJob
from verdict import exit_with_bug, is_control, require_precondition

TIMEOUT_SECONDS = int(os.environ.get("HANG_SECONDS", "45"))
# After a TCP header of 32 bytes, a frame has its length twice, its checksum, two more lengths and a key.
LENGTH_OFFSET, KEY_OFFSET = 32, 32 + 8 + 8 + 2


def count_steps():
    return sum(agent.stderr_path.read_text().count("step\n") for agent in job.all_agents)


options = ["--parity", 1, "--spares", 1, "--checkpoint-interval", "500ms",
           "--failure-timeout", "1s", "--unrecoverable-timeout", "20s"]
job = OutageJob(options, file_name="log", rank_count=2, host_count=4)
job.start_agents()
job.wait_for_event("epoch_saved", 3)
host = job.get_hosts("worker")[0]
offset, value = (KEY_OFFSET, ord("o") ^ 1) if is_control else (LENGTH_OFFSET + 2, 1)
job.run_on_host(host, f"nft 'add rule ip faults input tcp dport 21000 @th,{8 * KEY_OFFSET},32 "
                      f"0x{b'outp'.hex()} numgen inc mod 1000000 0 counter "
                      f"@th,{8 * offset},8 set {value}'")
has_flipped = job.wait_until(
    lambda: "packets 1 " in job.run_on_host(host, "nft list chain ip faults input"), 30)
require_precondition(has_flipped, "no packet has matched")
job.clear_input_rules(host)
epoch_count = len(job.read_events("epoch_saved"))
if not job.wait_until(lambda: len(job.read_events("epoch_saved")) > epoch_count + 1,
                      TIMEOUT_SECONDS):
    step_count = count_steps()
    time.sleep(2)
    print(*job.read_events()[-4:], sep="\n")
    print(f"steps in 2 s: {count_steps() - step_count}; result={job.get_job_result()!r}")
    print(job.run_command("status"))
    exit_with_bug("WRONG: the job hangs after one flipped bit")
job.end_path.touch()
job.wait_for_event("job_finished")
job.check_value("result", job.get_job_result(), "succeeded: ")
