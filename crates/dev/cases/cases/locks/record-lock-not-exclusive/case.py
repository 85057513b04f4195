import fcntl

from compile_and_compare import *
from harness import Job

model = compile_source()
launch_directory = create_directory("launch")
with (launch_directory / "lock").open("w") as file:
    fcntl.lockf(file, fcntl.LOCK_EX)
    command = [model, "read" if is_control else "write", file.name]
    expected = run_mpiexec("reference", command)
    job = Job(build_directory, launch_directory, ["--ranks", 2], command, timeout=30, is_in_place=True)
    compare_values("locks", (0, expected), get_job_result(job))
exit_with_result()
