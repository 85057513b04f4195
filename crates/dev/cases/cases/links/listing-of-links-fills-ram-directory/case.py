"""The job must count all entries and succeed."""
from compile_and_compare import *

ENTRY_COUNT = 18000
# tmpfs allocates a page for a link whose target has 128 bytes or more.
LAUNCH_NAME = "a-project-directory-with-a-long-name/experiments/ocean-spinup-2027/member-001"
model = compile_source(mpi="mpich")
subprocess.run(["mount", "-t", "tmpfs", "-o", "size=64M,mode=1777", "tmpfs", "/dev/shm"], check=True)
forcing_directory = create_directory(f"{LAUNCH_NAME}/forcing")
for index in range(ENTRY_COUNT):
    path = forcing_directory / f"surface_forcing_global_hourly_{index:06}.nc"
    if is_control:
        path.touch()
    else:
        path.symlink_to(model)
job = start_job(LAUNCH_NAME, ["sh", "-c", 'ls forcing | wc -l; "$0"', model], rank_count=1, timeout=80)
compare_values("status and count of the listed entries", (0, str(ENTRY_COUNT)), get_job_result(job))
exit_with_result()
