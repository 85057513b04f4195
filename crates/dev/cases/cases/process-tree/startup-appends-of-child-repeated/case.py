from compile_and_compare import *

tools = select_variants("constructor loader-error")
directory = create_directory("temporary")
os.environ["TMPDIR"] = str(directory)
command = "; ".join(f"{work_directory / tool} 2>> {tool}" for tool in tools)
job = start_job("launch", [compile_source(), command], interval="1s")


def count_lines(tool):
    return (directory / tool).read_text().count("\n")


require_precondition(job.wait_for_saved_step(5), job.get_stderr_tail())
line_count = count_lines(tools[0])
require_precondition(job.wait_until(lambda: count_lines(tools[0]) > line_count + 3), job.get_stderr_tail())
if not is_control:
    job.kill_node(job.get_live_nodes("worker")[0])
    require_precondition(job.wait_until(lambda: job.read_events("recovery_completed")), job.get_stderr_tail())
(directory / "stop").touch()
status, stdout = get_job_result(job)
require_precondition(status == 0, f"{status=}")
for tool in tools:
    compare_values(f"{tool}: line count", int(stdout), count_lines(tool))
exit_with_result()
