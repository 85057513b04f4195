import os

from compare_file_operations import IS_CONTROL, compare_launchers, exit_with_result, work_directory

os.environ["TMPDIR"] = str(work_directory)
NAMES = ["overwritten", "extended", "replaced", "scratch/nested"]
EDITS = "cd ..; printf XXXXX 1<> overwritten; echo more >> extended; echo new > new; mv new replaced; echo stop > scratch/nested"
KILL = [] if IS_CONTROL else ["kill"]
operations = ["1 mkdir ../scratch", *(f"1 put ../{name} wct 0 10 1" for name in NAMES), "await 1", "await 2",
              *(f"1 get ../{name}" for name in NAMES)]
compare_launchers("edits", "true", "\n".join(operations), interval="1s", options=["--parity", "2", "--spares", "2"],
                  actions=[("stdout", EDITS, *KILL), ("stderr", "true", *KILL)])
exit_with_result()
