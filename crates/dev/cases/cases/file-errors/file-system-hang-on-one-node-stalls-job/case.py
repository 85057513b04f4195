from outage_job import FileSystemOutageJob

job = FileSystemOutageJob([])
job.start_job()
host = job.get_hosts("worker")[1]
job.start_fault("block", host)
reason = job.wait_for_event("outage_detected")["reason"]
job.require_condition("has_faulty_host", job.list_faulty_hosts)
job.check_value(f"names_the_file_system({reason})", "file system, which does not answer" in reason, True)
job.finish_job(faulty_hosts=[host])
