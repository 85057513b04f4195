import os

from compare_file_operations import IS_CONTROL, compare_launchers, exit_with_result, work_directory

os.environ["TMPDIR"] = str(work_directory)
EDIT = ("stderr", "printf XXXXX 1<> ../table", *([] if IS_CONTROL else ["kill"]))
compare_launchers("overwrite", "echo 0123456789 > ../table", "await 1\n0 put ../table + 5 5 1\nawait 2", interval="1m",
                  actions=[("stderr", "true"), EDIT], options=["--parity", "1", "--spares", "1"])
exit_with_result()
