from compare_file_operations import (
    IS_CONTROL,
    compare_launchers,
    exit_with_result,
    mismatch_labels,
    run_job,
    work_directory,
)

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
    # The search for the other name does not reach its directory.
    DISTANT_SETUP = f"mkdir -p {DIRECTORY}/a {DIRECTORY}/b; echo old > {DIRECTORY}/a/first; ln {DIRECTORY}/a/first {DIRECTORY}/b/second"
    DISTANT_RENAME = f"0 rename {DIRECTORY}/a/first result"
    compare_launchers("removed", DISTANT_SETUP, f"{DISTANT_RENAME}\n0 sh rm {DIRECTORY}/b/second; echo new >> result\n0 get result")
    for label, command in [("distant", "echo new > b/second"), ("linked", "ln b/second third; echo new > third"),
                           ("renamed", "mv b c; echo new > c/second")]:
        lines, stderr = run_job(work_directory / label, True, DISTANT_SETUP, f"{DISTANT_RENAME}\n0 sh cd {DIRECTORY}; {command}", [],
                                "100ms", ["--parity", "1", "--spares", "0"], None)
        if lines[0] != "exit status 2" or "the other name would miss the write" not in stderr:
            print(f"{label}: WRONG:", *lines, stderr, sep="\n")
            mismatch_labels.append(label)
exit_with_result()
