from outage_job import FileSystemOutageJob

job = FileSystemOutageJob(["--failure-timeout", "1s"], file_name="log")
job.start_job()
trigger_path = job.start_fault("fail", pattern="^output write .*/seal-time$")
job.wait_for_event("outage_detected", 4)
trigger_path.unlink()
job.wait_for_new_epoch()
# The job may have tried one spare.
job.finish_job(faulty_hosts=job.list_faulty_hosts()[:1])
