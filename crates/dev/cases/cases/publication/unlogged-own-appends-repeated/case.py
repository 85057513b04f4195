import collections

from compile_and_compare import *

methods = select_variants("backtrace libc-handle cleared-flag psiginfo herror ldconfig")
directory = create_directory("temporary")
os.environ["TMPDIR"] = str(directory)
job = start_job("launch", [compile_source(), *methods], interval="1s")


def count_lines(method):
    return (directory / method).read_text().count("\n")


require_precondition(job.wait_for_saved_step(10), job.get_stderr_tail())
line_count = count_lines(methods[0])
require_precondition(job.wait_until(lambda: count_lines(methods[0]) > line_count + 10), job.get_stderr_tail())
if not is_control:
    job.kill_node(job.get_live_nodes("worker")[0])
    require_precondition(job.wait_until(lambda: job.read_events("recovery_completed")), job.get_stderr_tail())
(directory / "stop").touch()
status, stdout = get_job_result(job)
require_precondition(status == 0, f"{status=}")
for method in methods:
    line_counts = collections.Counter((directory / method).read_text().splitlines())
    require_precondition(len(line_counts) > 1, f"{method} has appended nothing")
    compare_values(f"{method}: copies of each line", {int(stdout)}, set(line_counts.values()))
exit_with_result()
