"""Waits for three saved epochs of the ocean model, and reports the host's peak TCP memory."""
import os
import pathlib
import signal
import sys
import time

from harness import Job

build_directory, work_directory = sys.argv[1:]
options = ["--ranks", os.environ.get("RANK_COUNT", "1000"), "--spares", 8, "--checkpoint-interval", "5s"]
if os.environ.get("CONTROL"):
    options += ["--stripe-width", 16]
job = Job(build_directory, f"{work_directory}/job", options,
          [f"{build_directory}/respare-ocean", "--state-size", "16MiB", "--steps", 10**7],
          timeout=int(os.environ.get("TIMEOUT_SECONDS", "120")))
peak_page_count = 0
while len(job.read_events("epoch_saved")) < 3 and job.process.poll() is None and time.monotonic() < job.deadline:
    peak_page_count = max(peak_page_count, int(pathlib.Path("/proc/net/sockstat").read_text().splitlines()[1].split()[-1]))
    time.sleep(0.5)
save_seconds = [round(event["save_seconds"], 1) for event in job.read_events("epoch_saved")]
abort_reasons = [event["reason"] for event in job.read_events("epoch_aborted")]
fenced_count = len(job.read_events("node_fenced"))
job.process.send_signal(signal.SIGINT)
job.process.wait(60)
print(f"expected 3 saved epochs, no abort and no fence; got save_seconds={save_seconds} abort_reasons={abort_reasons} "
      f"fenced_count={fenced_count} peak_tcp_page_count={peak_page_count}")
for name in ("coordinator_elected", "rank_lost", "node_fenced", "outage_detected", "epoch_saved"):
    print(*job.read_events(name)[:8], sep="\n")
print(*(line for line in job.stderr_path.read_text().splitlines() if " wait" in line), sep="\n")
sys.exit(0 if len(save_seconds) >= 3 and not abort_reasons and not fenced_count else 1)
