import os

from compare_file_operations import IS_CONTROL, build_directory, program, work_directory
from harness import Job
from hold_lease import hold_lease
from verdict import require_precondition

NAME = "other" if IS_CONTROL else "work"


def run_cycles(label, cleanup_command):
    """Returns the job's exit status, and the paths of the second cycle's result."""
    root = work_directory / label
    launch_directory, release_path = root / "launch", root / "release"
    launch_directory.mkdir(parents=True)
    release_path.touch()
    for name in ("first.log", "second.log"):
        (launch_directory / name).write_text("header\n")
    # No epoch falls inside a shell command.
    operations = [
        "0 sh mkdir work; cd work; echo 1 > input; echo line >> ../first.log",
        "await 1",
        f"0 sh {cleanup_command}; mkdir {NAME}; echo 2 > {NAME}/input; echo line >> second.log",
        f"0 chdir {NAME}",
        "await 2",
        "0 put result wct 0 10 1",
        "await 3",
    ]
    (root / "operations").write_text("\n".join(operations) + "\n")
    options = ["--ranks", 1, "--checkpoint-interval", "3s", "--failure-timeout", "20s"]
    command = [program, root / "operations", release_path]

    def wait_for_await(index):
        return job.wait_until(lambda: f"await {index}\n" in job.stderr_path.read_text())

    with hold_lease(launch_directory / "second.log") as wait_for_second_writer:
        with hold_lease(launch_directory / "first.log") as wait_for_first_writer:
            job = Job(build_directory, launch_directory, options, command, 60, True,
                      log_prefix=root / "job")
            require_precondition(job.wait_until(wait_for_first_writer), "no first publication")
            os.truncate(release_path, 1)
            require_precondition(wait_for_await(2), "no second cycle")
        require_precondition(job.wait_until(wait_for_second_writer), "no second publication")
        os.truncate(release_path, 2)
        job.wait_until(lambda: any(text in job.stderr_path.read_text()
                                   for text in ("await 3\n", "changed from outside")))
    os.truncate(release_path, 3)
    status = job.wait_for_exit()
    print(*job.stderr_path.read_text().splitlines()[-1:])
    return status, [path.parent.name for path in launch_directory.glob("*/result")]


failure_count = 0
for label, cleanup_command in [("archived", "mv work archive"), ("removed", "rm -r work")]:
    result = run_cycles(label, cleanup_command)
    is_right = result == (0, [NAME])
    print(f"{label}: status and result directory: {'RIGHT' if is_right else 'WRONG'}", result)
    failure_count += not is_right
raise SystemExit(1 if failure_count else 0)
