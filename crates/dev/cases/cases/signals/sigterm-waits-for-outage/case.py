import signal

from outage_job import FileSystemOutageJob

job = FileSystemOutageJob([], file_name="log")
job.start_job()
job.start_fault("fail")
job.wait_for_outage("file_system_errors")
for agent in job.all_agents:
    agent.send_signal(signal.SIGTERM)
job.require_condition("have_agents_exited", job.have_agents_exited)
job.check_value("names_the_signal", "SIGTERM has ended the wait for the shared file system" in str(job.get_job_result()), True)
