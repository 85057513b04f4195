from compare_file_operations import (
    IS_CONTROL,
    compare_launchers,
    exit_with_result,
    report_comparison,
    run_job,
    work_directory,
)

OPTIONS = ["--parity", "1", "--spares", "1"]
ACTIONS = [("stdout", "true", "kill")]
compare_launchers("equal", "echo old > input", """
    0 put restart wc 0 10 1
    1 link restart previous
    0 link input copy
    await 1
    0 utime restart 1000
    1 open 0 input rw
    1 close 0
    0 put new wc 0 20 2
    0 rename new restart
    1 put restart wa 0 10 3
    0 unlink copy
    1 put input wa 0 10 4
    1 put previous wa 0 10 5""", actions=ACTIONS, options=OPTIONS)

WRITES = {
    "truncated": ("0 link log other\n0 truncate log 1", []),
    "removed": ("0 link log other\n0 put log wa 0 10 2\n1 unlink log", []),
    "restored": ("0 link log other\n1 rename other last\nawait 1\n0 rename log first\n1 put last wa 0 10 2", ACTIONS),
}
for label, (operations, actions) in {} if IS_CONTROL else WRITES.items():
    compare_launchers(label, "echo old > log", operations, actions, "100ms" if actions else "never", OPTIONS)

# A temporary name, or one that is open, cannot get a copy of the write.
DIVERGING_OPERATIONS = {
    "temporary": "0 link log ../log\n0 put log wa 0 10 2",
    "open": "0 link log other\n0 open 0 log r\n0 put other wa 0 10 2",
}
for label, operations in {} if IS_CONTROL else DIVERGING_OPERATIONS.items():
    root = work_directory / label
    lines, stderr = run_job(root, True, "echo old > log", operations, [], "never", OPTIONS, None)
    contents = {path.read_text() for path in (root / "tree").glob("run/[a-z]*")}
    actual = [lines[0], f"names the cause: {'after it had made the hard link' in stderr}", f"published: {contents}"]
    report_comparison(label, ["exit status 1", "names the cause: True", "published: {'old\\n'}"], actual, stderr)
exit_with_result()
