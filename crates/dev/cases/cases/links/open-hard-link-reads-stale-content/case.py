from compare_file_operations import (
    IS_CONTROL,
    compare_launchers,
    exit_with_result,
    report_comparison,
    run_job,
    work_directory,
)

START = ["0 put data wc 0 5 1", "0 link data link"]
OPEN, READ, REMOVE = "1 open 0 link r", "1 read 0\n1 close 0", "1 unlink link"
WRITE, WRITE_OPEN_FILE = "0 put data wa 0 5 2", "0 write 1 5 2\n0 close 1"
for label, earlier, write, removal in [
    ("append", [], WRITE, REMOVE),
    ("update", [], "0 put data + 5 5 2", "1 rename link old\n1 unlink old"),
    ("earlier-writer", ["0 open 1 data wa"], WRITE_OPEN_FILE, "1 put new wc 0 1 3\n1 rename new link"),
]:
    operations = "\n".join([*START, *earlier, *([write, OPEN] if IS_CONTROL else [OPEN, write]), READ, removal])
    arguments = ("true", operations, [], "never", [], None)
    expected, _ = run_job(work_directory / f"{label}.plain", False, *arguments)
    actual, stderr = run_job(work_directory / f"{label}.protected", True, *arguments)
    if actual[0] == "exit status 0" or "miss the write" not in stderr:
        report_comparison(label, expected, actual, stderr)
compare_launchers("closed-reader", "true", "\n".join([*START, OPEN, READ, "0 put data + 5 5 2", REMOVE]), interval="never")
exit_with_result()
