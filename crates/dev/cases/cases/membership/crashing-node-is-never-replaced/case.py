import os
import signal

from outage_job import OutageJob

job = OutageJob(["--checkpoint-interval", "10m", "--failure-timeout", "10s"])
job.start_job(epoch_count=1)
host = job.get_hosts("worker")[1]
for crash_count in (1, 2):
    job.check_value("faulty_hosts", job.list_faulty_hosts(), [])
    os.kill([event for event in job.read_events("rank_started") if event["rank"] == 1][-1]["pid"], signal.SIGBUS)
    job.wait_for_event("recovery_completed", crash_count)
job.finish_job(faulty_hosts=[host])
