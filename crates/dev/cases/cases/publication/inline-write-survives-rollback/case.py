import collections

from compile_and_compare import *

COUNTER_NAMES = ["held", "reopened", "sequential", "library", "generated", "child"]
directory = create_directory("temporary")
os.environ["TMPDIR"] = str(directory)
for name in COUNTER_NAMES:
    (directory / name).write_bytes(bytes(4) + b"-" * 10)
append_path = directory / "append"
append_path.touch()
library = compile_source("library.c", options=["-shared", "-fPIC"])
job = start_job("launch", [compile_source(), library], interval="2s")


def request_writes(write_count):
    """The rank is then idle. A child that is killed between its open and its first write would invalidate the log."""
    (directory / "requests").write_bytes(bytes(write_count))
    require_precondition(job.wait_until(lambda: append_path.read_text().count("own") >= write_count), job.get_stderr_tail())


require_precondition(job.wait_for_saved_step(1), job.get_stderr_tail())
for index in range(2):
    request_writes(3 * (index + 1))
    for name in COUNTER_NAMES:
        with (directory / name).open("r+b") as file:
            os.pwrite(file.fileno(), b"other", 4 + 5 * index)
    with append_path.open("a") as file:
        file.write("other\n")
    if not is_control:
        job.kill_node(job.get_live_nodes("worker")[0])
        for event in ["recovery_completed", "redundancy_restored"]:
            require_precondition(job.wait_until(lambda: len(job.read_events(event)) > index), job.get_stderr_tail())
request_writes(9)
(directory / "stop").touch()
status, stdout = get_job_result(job)
require_precondition(status == 0, f"{status=}")
for name in COUNTER_NAMES:
    content = (directory / name).read_bytes()
    compare_values(name, (int(stdout), b"other" * 2), (int.from_bytes(content[:4], "little"), content[4:]))
compare_values("append", {"own": int(stdout), "other": 2}, dict(collections.Counter(append_path.read_text().split())))
exit_with_result()
