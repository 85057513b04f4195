import signal

from outage_job import OutageJob

# Stripe 1 has one worker and one parity node, and no voter.
job = OutageJob(["--checkpoint-interval", "500ms", "--parity", 1, "--stripe-width", 2, "--failure-timeout", "5s"])
job.start_job()
assignments = job.get_assignments()
hosts = [host for host, event in assignments.items() if event["stripe"] == 1]
for host in hosts:
    job.signal_host(host, signal.SIGSTOP)
job.wait_for_outage("unreachable_nodes")
for text in (", waiting,", "the job stops in 2", *(f"node {assignments[host]['node']} on host{host}" for host in hosts)):
    job.require_condition(f"status_contains({text})", lambda text=text: text in job.run_command("status"))
job.require_condition("has_2_notes", lambda: job.run_command("status").count("UNREACHABLE") == 2)
for host in hosts:
    job.signal_host(host, signal.SIGCONT)
job.wait_for_event("outage_ended")
job.finish_job()
