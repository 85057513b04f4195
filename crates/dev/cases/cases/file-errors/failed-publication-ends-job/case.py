from outage_job import FileSystemOutageJob

# No spare is tried within 15 failure timeouts.
job = FileSystemOutageJob(["--failure-timeout", "10s"], file_name="log")
job.start_job()
trigger_path = job.start_fault("fail", pattern=" (write|fsync|rename) /log$")
reason = job.wait_for_outage("file_system_errors")["reason"]
job.check_value(f"names_the_error({reason})", "Input/output error" in reason, True)
trigger_path.unlink()
job.wait_for_new_epoch()
job.finish_job()
