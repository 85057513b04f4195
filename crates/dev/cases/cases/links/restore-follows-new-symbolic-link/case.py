from compare_file_operations import IS_CONTROL, exit_with_result, run_job, work_directory
from verdict import compare_values, require_precondition

REPLACE = "mv ../../scratch ../../old; ln -s tree/inputs ../../scratch"
HOLDER = f"""import fcntl, os, signal
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGIO])
fcntl.fcntl(os.open("../../scratch/table", os.O_RDONLY), fcntl.F_SETLEASE, fcntl.F_WRLCK)
open("../../held", "w")
if signal.sigtimedwait([signal.SIGIO], 30):
    os.system("{REPLACE}")
"""
ACTION = REPLACE if IS_CONTROL else f"/usr/bin/python3 -c '{HOLDER}' & wait_until test -e ../../held"
root = work_directory / "job"
lines, stderr = run_job(root, True, "mkdir ../../scratch ../inputs; echo input > ../inputs/table",
                        "0 put ../../scratch/table wcx 0 10 1\nawait 1", [("stderr", ACTION, "kill")], "never", [], None)
require_precondition((root / "scratch").is_symlink(), f"the restore has not opened the file: {lines[0]} {stderr}")
table = root / "tree/inputs/table"
compare_values("input", "input\n", table.read_text() if table.exists() else None)
exit_with_result()
