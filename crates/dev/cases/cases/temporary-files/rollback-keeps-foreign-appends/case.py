import collections

from compile_and_compare import *

directory = create_directory("temporary")
os.environ["TMPDIR"] = str(directory)
(directory / "held").touch()
job = start_job("launch", [compile_source()], interval="1s")
require_precondition(job.wait_for_saved_step(10), job.get_stderr_tail())


def wait_for_appends():
    size = (directory / "inline").stat().st_size
    require_precondition(job.wait_until(lambda: (directory / "inline").stat().st_size > size + 60), job.get_stderr_tail())


foreign_lines = ["other 0", "other 1"]
for index, line in enumerate(foreign_lines):
    wait_for_appends()
    for name in ["closed", "held"]:
        with (directory / name).open("a") as file:
            file.write(f"{line}\n")
    if not is_control:
        job.kill_node(job.get_live_nodes("worker")[0])
        for event in ["recovery_completed", "redundancy_restored"]:
            has_event = job.wait_until(lambda event=event, index=index: len(job.read_events(event)) > index)
            require_precondition(has_event, job.get_stderr_tail())
wait_for_appends()
(directory / "stop").touch()
status, stdout = get_job_result(job)
require_precondition(status == 0, f"{status=}")
own_lines = [f"{rank} {step}" for rank in range(2) for step in range(int(stdout))]
for name in ["closed", "held", "mixed", "inline"]:
    expected = collections.Counter(own_lines + (foreign_lines if name in ["closed", "held"] else []))
    actual = collections.Counter((directory / name).read_text().splitlines())
    compare_values(f"{name}: missing and repeated lines", ([], []), (list(expected - actual), list(actual - expected)))
exit_with_result()
