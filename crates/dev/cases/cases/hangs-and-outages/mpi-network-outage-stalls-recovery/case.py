from outage_job import OutageJob

job = OutageJob(["--checkpoint-interval", "500ms", "--step-timeout", "10s"])
job.add_mpi_network()
job.start_job()
job.configure_switch_ports("fabric", "down")
reason = job.wait_for_outage("network")["reason"]
job.check_value(f"names_a_worker({reason})", any(f"on host{host}" in reason for host in job.get_hosts("worker")), True)
job.require_condition("has_metric", lambda: 'respare_wait_remaining_seconds{cause="network"}' in job.run_command("metrics"))
job.configure_switch_ports("fabric", "up")
job.wait_for_new_epoch()
job.finish_job()
