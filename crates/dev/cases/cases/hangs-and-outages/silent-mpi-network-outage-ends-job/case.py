from outage_job import OutageJob

job = OutageJob(["--checkpoint-interval", "500ms", "--step-timeout", "10s"], library="mpich")
job.add_mpi_network()
# Silence is a fault only after the probe at the job's start, which takes one failure timeout.
job.start_job(epoch_count=10)
job.configure_switch_ports("fabric", "nomaster")
job.wait_for_outage("network")
job.configure_switch_ports("fabric", "master bridge1")
job.wait_for_new_epoch()
job.finish_job()
