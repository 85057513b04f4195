import os
import pathlib
import time

from compile_and_compare import (
    compare_values,
    compile_source,
    exit_with_result,
    get_job_result,
    is_control,
    start_job,
    work_directory,
)

snapshot = os.environ.get("SNAPSHOT", "image")
model = compile_source(mpi="mpich", uses_api=True)
if not is_control:
    # The lower half ignores LD_PRELOAD, so the library takes the name of UCX, and links a renamed copy of it.
    content = pathlib.Path("/usr/lib/x86_64-linux-gnu/libucp.so.0").read_bytes()
    copy_path = work_directory / "libucq.so.0"
    copy_path.write_bytes(content.replace(b"libucp.so.0", b"libucq.so.0"))
    options = ["-shared", "-fPIC", "-Wl,--no-as-needed", copy_path, "-Wl,--as-needed"]
    compile_source("delay_flush.c", "mpich", options, output_name="libucp.so.0")
    os.environ["LD_LIBRARY_PATH"] = str(work_directory)
os.environ.update(UCX_TLS="tcp,self", STEP_MICROSECONDS="0")
job = start_job("job", [model], ["--snapshot", snapshot], interval="1m")
job.wait_until(lambda: "entering MPI_Finalize" in job.stderr_path.read_text())
job.deadline = time.monotonic() + 12
compare_values("job", (0, ""), get_job_result(job))
exit_with_result()
