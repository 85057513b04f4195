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
# The exception is the program's own `access`.
job.start_fault("block", pattern="^[^m]")
job.wait_for_steps()
trigger_path.unlink()
job.wait_for_new_epoch()
job.finish_job()
