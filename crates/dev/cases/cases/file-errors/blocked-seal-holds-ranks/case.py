from outage_job import FileSystemOutageJob

SEAL_PATTERN = "^publisher fsync .*/sealed"

job = FileSystemOutageJob(["--checkpoint-mode", "blocking"], file_name="log")
job.environment["KEEP_FILE_OPEN"] = "1"
job.start_job()
job.start_fault("block", pattern=SEAL_PATTERN)
job.require_condition("has_blocked_call", (job.work_directory / "blocked").exists)
trigger_path = job.start_fault("block", pattern=f"{SEAL_PATTERN}| utimens ")
job.require_condition("has_aborted_epoch", lambda: any("file system" in event["reason"] for event in job.read_events("epoch_aborted")))
job.wait_for_steps()
trigger_path.unlink()
job.wait_for_new_epoch()
job.finish_job()
