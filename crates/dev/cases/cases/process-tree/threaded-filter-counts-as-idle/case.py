"""The command is busy all the time, so the job must wait for it and publish its result."""
from compile_and_compare import *

compressor = work_directory / "compressor"
subprocess.run(["cc", "-O1", "-pthread", case_directory / "compressor.c", "-o", compressor], check=True)
command = f"{compressor} {'main' if is_control else 'thread'} 40 > archive &"
job = start_job("job", [compile_source(mpi="mpich"), command], interval="1m", failure_timeout="2s", timeout=100)
status, archive_path = get_job_result(job)[0], job.output_directory / "archive"
print(job.get_stderr_tail())
compare_values("status and archive of the threaded command", (0, "complete\n"),
               (status, archive_path.exists() and archive_path.read_text()))
exit_with_result()
