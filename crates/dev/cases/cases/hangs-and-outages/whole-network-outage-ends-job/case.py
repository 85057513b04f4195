from outage_job import OutageJob

job = OutageJob(["--checkpoint-interval", "500ms"], file_name="log")
job.start_job()
job.configure_switch_ports("port", "type bridge_slave isolated on")
wait = job.wait_for_outage("no_coordinator")
job.check_value("timeout_minutes", round((wait["elapsed_seconds"] + wait["remaining_seconds"]) / 60), 30)
job.configure_switch_ports("port", "type bridge_slave isolated off")
job.wait_for_new_epoch()
job.finish_job()
