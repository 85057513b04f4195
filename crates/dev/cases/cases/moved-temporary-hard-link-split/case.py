from compare_file_operations import IS_CONTROL, compare_launchers, exit_with_result, mismatch_labels, run_job, work_directory

DIRECTORY = "scratch" if IS_CONTROL else "../../scratch"
SETUP = f"mkdir {DIRECTORY}; echo old > {DIRECTORY}/first; ln {DIRECTORY}/first {DIRECTORY}/second"
RENAME = f"0 rename {DIRECTORY}/second result"
WRITE = f"0 sh echo changed > result\n0 get {DIRECTORY}/first"
compare_launchers("read", SETUP, f"{RENAME}\n0 open 1 result +\nawait 1\nwait 40\n0 get result\n0 get {DIRECTORY}/first",
                  actions=[("stdout", "true", "kill")], options=["--parity", "1", "--spares", "1"])
if IS_CONTROL:
    compare_launchers("write", SETUP, f"{RENAME}\n{WRITE}")
else:
    lines, stderr = run_job(work_directory / "write", True, SETUP, f"{RENAME}\nawait 1\n{WRITE}", [("stdout", "true", "kill")],
                            "100ms", ["--parity", "1", "--spares", "1"], None)
    if lines[0] != "exit status 2" or "the other name would miss the write" not in stderr:
        print("write: WRONG:", *lines, stderr, sep="\n")
        mismatch_labels.append("write")
exit_with_result()
