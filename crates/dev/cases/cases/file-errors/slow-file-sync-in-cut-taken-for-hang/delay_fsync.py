"""Runs the model under respare, and delays each `fsync` of its ranks by `delay_seconds` with strace."""
import pathlib
import subprocess
import sys

from harness import Job

build_directory, launch_directory, model, delay_seconds = sys.argv[1:]
pathlib.Path(launch_directory).mkdir()
options = ["--ranks", 2, "--parity", 1, "--checkpoint-interval", "500ms", "--failure-timeout", "500ms"]
job, tracers = Job(build_directory, launch_directory, options, [model], 105, is_in_place=True), {}


def attach_to_new_ranks():
    for pid in {event["pid"] for event in job.read_events("rank_started")} - set(tracers):
        tracers[pid] = subprocess.Popen(["strace", "-qq", "-o", "/dev/null", "-e", "trace=fsync", "-e",
                                         f"inject=fsync:delay_enter={delay_seconds}s", "-p", str(pid)],
                                        stderr=subprocess.DEVNULL)
    return False


job.wait_until(attach_to_new_ranks)
for tracer in tracers.values():
    tracer.kill()
    tracer.wait()
status, rollback_count = job.wait_for_exit(), len(job.read_events("recovery_started"))
print(f"status={status} rollback_count={rollback_count}, expected status=0 rollback_count=0\n{job.get_stderr_tail(1)}")
sys.exit(int(status != 0 or rollback_count != 0))
