import ctypes
import os
import struct
import threading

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

FAN_CLOEXEC, FAN_CLASS_CONTENT, FAN_MARK_ADD, FAN_OPEN_PERM, FAN_EVENT_ON_CHILD, FAN_ALLOW = 1, 4, 1, 0x10000, 0x8000000, 1
EVENT = struct.Struct("IBBHQii")
first, second, inputs = map(create_directory, ["first", "second", "inputs"])


def replace_directory():
    second.rename(second.with_name("old"))
    second.symlink_to(inputs)


def serve_opens(group):
    while True:
        *_, descriptor, _ = EVENT.unpack(os.read(group, EVENT.size))
        if "/.respare-restore" in os.readlink(f"/proc/self/fd/{descriptor}") and not second.is_symlink():
            replace_directory()
        os.write(group, struct.pack("iI", descriptor, FAN_ALLOW))
        os.close(descriptor)


(inputs / "table").write_text("input\n")
job = start_job("launch", [compile_source(), first / "table", second / "table"], rank_count=1, gate_steps=[2])
require_precondition(job.wait_for_saved_step(1), job.get_stderr_tail())
libc = ctypes.CDLL(None)
group = libc.fanotify_init(FAN_CLOEXEC | FAN_CLASS_CONTENT, os.O_RDONLY)
mask = ctypes.c_uint64(FAN_OPEN_PERM | FAN_EVENT_ON_CHILD)
require_precondition(libc.fanotify_mark(group, FAN_MARK_ADD, mask, -1, bytes(first)) == 0, "fanotify has no permission events")
threading.Thread(target=serve_opens, args=[group], daemon=True).start()
if is_control:
    replace_directory()
kill_first_worker(job, 1)
get_job_result(job)
require_precondition(second.is_symlink(), "the rank has not restored its first file")
compare_values("input", "input\n", (inputs / "table").read_text())
exit_with_result()
