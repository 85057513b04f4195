import collections

from compile_and_compare import *

NAMES = ["held", "reopened", "shared"]
directory = create_directory("temporary")
os.environ["TMPDIR"] = str(directory)
job = start_job("launch", [compile_source()], interval="2s")
require_precondition(job.wait_for_saved_step(10), job.get_stderr_tail())


def wait_for_steps():
    size = (directory / "plain").stat().st_size
    require_precondition(job.wait_until(lambda: (directory / "plain").stat().st_size > size + 5), job.get_stderr_tail())


foreign_lines = ["other 0", "other 1"]
for index, line in enumerate(foreign_lines):
    wait_for_steps()
    for name in NAMES:
        with (directory / name).open("a") as file:
            file.write(f"{line}\n")
    if not is_control:
        job.kill_node(job.get_live_nodes("worker")[0])
        for event in ["recovery_completed", "redundancy_restored"]:
            require_precondition(job.wait_until(lambda: len(job.read_events(event)) > index), job.get_stderr_tail())
(directory / "stop").touch()
status, stdout = get_job_result(job)
compare_values("status", 0, status)
for name in NAMES if status == 0 else []:
    expected = collections.Counter(foreign_lines + ["own"] * (int(stdout) if name == "shared" else 0))
    compare_values(name, expected, collections.Counter((directory / name).read_text().splitlines()))
exit_with_result()
