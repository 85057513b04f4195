import os

from compare_file_operations import IS_CONTROL, compare_launchers, exit_with_result, work_directory

os.environ["TMPDIR"] = str(work_directory)
PATH = "../../../scratch_1" if IS_CONTROL else "../../../mpich_shm_1"
compare_launchers("appends", "true", f"0 sh echo line >> {PATH}\nawait 1\n0 stat {PATH}\n0 unlink {PATH}",
                  [("stderr", "true", "kill")], interval="never")
exit_with_result()
