import collections

from compile_and_compare import *

COUNTER_NAMES = ["held", "reopened", "sequential", "library", "generated", "child"]
directory = create_directory("temporary")
os.environ["TMPDIR"] = str(directory)
for name in COUNTER_NAMES:
    (directory / name).write_bytes(bytes(4) + b"first")
append_path = directory / "append"
append_path.touch()
library = compile_source("library.c", options=["-shared", "-fPIC"])
job = start_job("launch", [compile_source(), library], interval="2s")


def wait_for_appends():
    size = append_path.stat().st_size
    require_precondition(job.wait_until(lambda: append_path.stat().st_size >= size + 12), job.get_stderr_tail())


require_precondition(job.wait_for_saved_step(1), job.get_stderr_tail())
(directory / "start").touch()
wait_for_appends()
for name in COUNTER_NAMES:
    with (directory / name).open("r+b") as file:
        os.pwrite(file.fileno(), b"other", 4)
with append_path.open("a") as file:
    file.write("other\n")
if not is_control:
    job.kill_node(job.get_live_nodes("worker")[0])
    require_precondition(job.wait_until(lambda: job.read_events("recovery_completed")), job.get_stderr_tail())
wait_for_appends()
(directory / "stop").touch()
status, stdout = get_job_result(job)
require_precondition(status == 0, f"{status=}")
for name in COUNTER_NAMES:
    content = (directory / name).read_bytes()
    compare_values(name, (int(stdout), b"other"), (int.from_bytes(content[:4], "little"), content[4:]))
compare_values("append", {"own": int(stdout), "other": 1}, dict(collections.Counter(append_path.read_text().split())))
exit_with_result()
