from outage_job import FileSystemOutageJob

job = FileSystemOutageJob([])
job.start_job()
# An epoch that is already open can still finish, since it sets no times.
trigger_path = job.start_fault("block", pattern=" utimens .*/staging-[^/]*$")
epoch_count = len(job.read_events("epoch_started"))
job.wait_for_outage("unresponsive_file_system")
started_epochs = job.read_events("epoch_started")
# One more epoch can have been missing in the event log, and one can have had its answers.
job.check_value("starts_no_epoch", len(started_epochs) <= epoch_count + 2, True)
job.require_condition("has_no_open_epoch", lambda: job.read_events("epoch_saved", "epoch_aborted")[-1]["epoch"] >= started_epochs[-1]["epoch"])
job.start_fault("block", host=None, pattern=".")
job.wait_for_steps()
trigger_path.unlink()
job.wait_for_new_epoch()
job.finish_job()
