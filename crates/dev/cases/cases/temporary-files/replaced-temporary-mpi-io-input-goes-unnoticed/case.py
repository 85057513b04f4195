import struct

from compile_and_compare import *

RECORD_COUNT = 900


def deliver_input(path, value):
    path.with_suffix(".new").write_bytes(struct.pack("i", value) * RECORD_COUNT)
    path.with_suffix(".new").rename(path)


model = compile_source("../../mpi-windows-and-files/replaced-mpi-io-input-goes-unnoticed/model.c", os.environ.get("MPI", "openmpi"))
os.environ.update(TMPDIR=str(create_directory("temporary")), STEP_MICROSECONDS="1000")
for variant, value in {"equal": 1, "different": 1 if is_control else 1000}.items():
    path = work_directory / "temporary" / f"{variant}.bin"
    deliver_input(path, 1)
    (create_directory(variant) / "forcing.bin").symlink_to(path)
    job = start_job(variant, [model, "node_failure"], gate_steps=[320])
    require_precondition(job.wait_for_saved_step(300), job.get_stderr_tail())
    deliver_input(path, value)
    kill_first_worker(job, 1)
    result = get_job_result(job)
    if value != 1 and result[0] not in (0, None) and path.name in job.get_stderr_tail(20):
        print(f"{variant}: RIGHT: the restore has failed, and names the input")
    else:
        compare_values(variant, (0, f"sum {RECORD_COUNT}"), result)
exit_with_result()
