import os

from compare_file_operations import IS_CONTROL, compare_launchers, exit_with_result, work_directory

os.environ["TMPDIR"] = str(work_directory)
ACTION = ("stderr", "true") if IS_CONTROL else ("stderr", "true", "kill")
compare_launchers("time", "mkdir ../data; echo input > ../data/file; touch -d @1000000000 ../data",
                  "await 1\n0 rename ../data moved\nawait 2\n0 sh test $(stat -c %Y moved) = 1000000000",
                  actions=[("stderr", "true"), ACTION], interval="1m", options=["--parity", "1", "--spares", "1"])
exit_with_result()
