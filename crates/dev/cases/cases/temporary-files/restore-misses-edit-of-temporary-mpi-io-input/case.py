import os
import struct

from compile_and_compare import (
    compare_values,
    compile_source,
    create_directory,
    exit_with_result,
    get_job_result,
    is_control,
    kill_first_worker,
    require_precondition,
    start_job,
)

path = create_directory("temporary") / "forcing.bin"
input_bytes = int(os.environ.get("INPUT_MEBIBYTES", "4")) << 20


def deliver_input(value, first_value):
    path.with_suffix(".new").write_bytes(struct.pack("i8188xi", first_value, value).ljust(input_bytes, b"\0"))
    path.with_suffix(".new").rename(path)


deliver_input(1, 0)
job = start_job("launch", [compile_source(), path], rank_count=1, gate_steps=[2])
require_precondition(job.wait_for_saved_step(1), job.get_stderr_tail())
deliver_input(2, is_control)
kill_first_worker(job, 1)
result = get_job_result(job)
if result[0] in (0, None) or path.name not in job.get_stderr_tail(20):
    compare_values("record", (0, "1"), result)
exit_with_result()
