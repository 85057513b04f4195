import signal

from outage_job import FileSystemOutageJob

job = FileSystemOutageJob([], file_name="log")
job.start_job()
trigger_path = job.start_fault("fail")
job.wait_for_outage("file_system_errors")
job.require_condition("names_all_nodes", lambda: any(len(event["nodes"]) == 7 for event in job.read_events("outage_detected")))
# The successor must neither start its ranks during the outage, nor keep the others from publishing after it.
job.signal_host(job.get_hosts("worker")[0], signal.SIGKILL)
job.wait_for_event("rebuild_completed")
trigger_path.unlink()
job.wait_for_new_epoch()
job.finish_job()
