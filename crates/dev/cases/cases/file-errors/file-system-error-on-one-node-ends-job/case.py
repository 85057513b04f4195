from outage_job import FileSystemOutageJob

job = FileSystemOutageJob([], file_name="log")
job.start_job()
host = job.get_hosts("worker")[0]
job.start_fault("fail", host)
job.require_condition("has_faulty_host", job.list_faulty_hosts)
job.finish_job(faulty_hosts=[host])
