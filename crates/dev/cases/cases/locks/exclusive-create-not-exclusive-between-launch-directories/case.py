from compile_and_compare import *
from harness import Job

model = compile_source()
parent_directory, ensemble_directory = create_directory("project"), create_directory("project/ensemble")
release_path = work_directory / "release"
release_path.touch()
jobs = []
for index, launch_directory in enumerate([ensemble_directory if is_control else parent_directory, ensemble_directory]):
    # Job derives its log paths from the launch path, so each job gets a symbolic link of its own.
    launch_path = work_directory / f"job-{index}"
    launch_path.symlink_to(launch_directory)
    job = Job(build_directory, launch_path, ["--ranks", 2, "--checkpoint-interval", "never"],
                     [model, ensemble_directory, release_path], timeout=30, is_in_place=True)
    require_precondition(job.wait_until(lambda: "member is claimed" in job.stderr_path.read_text()), job.get_stderr_tail())
    jobs.append(job)
os.truncate(release_path, 1)
compare_values("members", [(0, "member=1"), (0, "member=2")], [get_job_result(job) for job in jobs])
exit_with_result()
