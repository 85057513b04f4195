"""Ends a job that has closed, unpublished files, and searches its whole directory for their content."""
import signal
import sys

from harness import Job

build_directory, model, work_directory, variant = sys.argv[1:]
job = Job(build_directory, f"{work_directory}/{variant}",
          ["--ranks", 2, "--parity", 1, "--checkpoint-interval", "1m", "--failure-timeout", "5s",
           "--unrecoverable-timeout", "6s"], [model], gate_steps=[51])
assert job.wait_until(lambda: "files are closed" in job.stderr_path.read_text()), job.get_stderr_tail()
if variant == "interrupted":
    job.process.send_signal(signal.SIGINT)
else:
    job.kill_nodes(job.get_live_nodes("worker"))
status = job.wait_for_exit(opens_gates=False)
content = b"".join(path.read_bytes() for path in job.launch_directory.rglob("*") if path.is_file())
missing_records = [text for text in ("appended record", "created record") if text.encode() not in content]
print(f"{variant}: status={status} missing_records={missing_records}, expected none")
print(*(line for line in job.stderr_path.read_text().splitlines() if "unpublished" in line))
sys.exit(1 if missing_records else 0)
