"""The other ranks wait in MPI_Init for that of the held host, so only that host is named."""
from outage_job import OutageJob

job = OutageJob(["--failure-timeout", "10s"])
release_path = job.work_directory / "release"
job.command = ["sh", "-c", 'while [ $RESPARE_RANK = 1 ] && [ ! -e "$0" ]; do sleep 0.2; done; exec "$@"', release_path, *job.command]
job.start_agents()
job.require_condition("has_3_workers", lambda: len(job.get_hosts("worker")) == 3)
host = job.get_hosts("worker")[1]
notice = f"the start waits for ranks to start and call MPI_Init or respare_init on node {job.get_assignments()[host]['node']} on host{host}\n"
job.require_condition("has_notice", lambda: any(notice in agent.stderr_path.read_text() for agent in job.all_agents))
release_path.touch()
job.wait_for_steps()
job.finish_job()
