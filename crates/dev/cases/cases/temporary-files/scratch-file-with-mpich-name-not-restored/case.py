import os

from compare_file_operations import IS_CONTROL, compare_launchers, exit_with_result, work_directory

os.environ["TMPDIR"] = str(work_directory)
PATH = "../../../scratch_1" if IS_CONTROL else "../../../mpich_shm_1"
compare_launchers("scratch", "true", f"0 put {PATH} wc 0 5 1\nawait 1\n0 put {PATH} wa 0 5 2\nawait 2\n0 get {PATH}\n0 unlink {PATH}",
                  interval="3s", actions=[("stdout", "true"), ("stderr", "true", "kill")], options=["--parity", "1", "--spares", "1"])
exit_with_result()
