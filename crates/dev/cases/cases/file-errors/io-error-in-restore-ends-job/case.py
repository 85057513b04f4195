import os
import signal

from outage_job import FileSystemOutageJob

job = FileSystemOutageJob(["--failure-timeout", "10s"], file_name="log")
job.environment["KEEP_FILE_OPEN"] = "1"
job.start_job()
pid = [event for event in job.read_events("rank_started") if event["rank"] == 0][-1]["pid"]
trigger_path = job.start_fault("fail", pattern="/generation-[1-9][0-9]*/files/log$")
os.kill(pid, signal.SIGKILL)
job.wait_for_outage("file_system_errors")
trigger_path.unlink()
job.wait_for_new_epoch()
job.finish_job()
