import os

from compare_file_operations import IS_CONTROL, compare_launchers, exit_with_result, work_directory

os.environ["TMPDIR"] = str(work_directory)
PATH = "../../../scratch_1" if IS_CONTROL else "../../../mpich_shm_1"
APPEND = f"0 sh LD_PRELOAD=libmpi.so.40:$LD_PRELOAD sh -c 'echo line >> {PATH}'"
compare_launchers("scratch", "true", f"{APPEND}\nawait 1\n{APPEND}\nawait 2\n0 get {PATH}\n0 unlink {PATH}", interval="2s",
                  actions=[("stdout", "true"), ("stderr", "true", "kill")], options=["--parity", "1", "--spares", "1"])
exit_with_result()
