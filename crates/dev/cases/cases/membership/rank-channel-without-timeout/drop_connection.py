"""Drops the packets of the TCP connection between two ranks. Run it in a private network namespace.

With CONTROL=1 the connection is reset instead."""
import os
import subprocess
import sys

from harness import Job

build_directory, launch_directory, model = sys.argv[1:]
job = Job(build_directory, launch_directory,
                         ["--ranks", 2, "--checkpoint-interval", "200ms", "--failure-timeout", "1s"], [model], 40,
                         is_in_place=True, gate_steps=[200])
try:
    assert job.wait_for_saved_step(50), "step 50 was not saved"
    rank_pid = job.read_events("rank_started")[0]["pid"]
    lines = subprocess.run(["ss", "-tnp"], capture_output=True, text=True, check=True).stdout.splitlines()
    verdict = "tcp flags & rst == 0 reject with tcp reset" if os.environ.get("CONTROL") else "drop"
    rules = ""
    for line in lines:
        if f"pid={rank_pid}," in line:
            ports = [address.rsplit(":", 1)[1] for address in line.split()[3:5]]
            rules += "".join(f"tcp sport {source} tcp dport {target} {verdict}; " for source, target in (ports, ports[::-1]))
    assert rules, f"rank_pid={rank_pid} has no TCP connection"
    subprocess.run(["nft", "-f", "-"], text=True, check=True,
                   input=f"table inet fault {{ chain input {{ type filter hook input priority 0; {rules}}}; }}")
finally:
    status = job.wait_for_exit()
print(f"status={'none after 40 failure timeouts' if status is None else status} "
      f"recovery_count={len(job.read_events('recovery_started'))}; expected status=0 after a recovery")
sys.exit(status != 0)
