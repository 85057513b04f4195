import os

from compare_file_operations import IS_CONTROL, compare_launchers, exit_with_result

PATH = f"/tmp/{'counter_' if IS_CONTROL else 'mpich_shm_'}{os.getpid()}"
try:
    compare_launchers("counter", f"echo 0 > {PATH}", f"""
        0 sh LD_PRELOAD="$LD_PRELOAD libmpi.so.40" sh -c 'read count < {PATH}; echo $((count + 1)) > {PATH}'
        await 1
        0 sh cp {PATH} count
        """, [("stderr", "true", "kill")], "never")
finally:
    os.remove(PATH)
exit_with_result()
