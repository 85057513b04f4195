from compare_file_operations import (
    IS_CONTROL,
    compare_launchers,
    exit_with_result,
    run_job,
    work_directory,
)
from verdict import compare_values

SETUP = "echo old > restart; ln restart latest"
OPTIONS = ["--output-directory", "../../output"]
# The last operation restores the content, since only `mpiexec` changes the launch directory.
compare_launchers("links", SETUP, """
    1 sh true >> latest
    0 put restart wa 0 10 1
    0 stat latest
    await 1
    1 get latest
    0 truncate restart 4""", [("stdout", "true", "kill")], options=[] if IS_CONTROL else OPTIONS)
if not IS_CONTROL:
    APPENDS = [f"{index % 2} sh echo {index} >> {name}" for index, name in enumerate(["restart", "restart", "latest", "restart"])]
    for saved_count in range(len(APPENDS)):
        root = work_directory / f"both-{saved_count}"
        operations = "\n".join([*APPENDS[:saved_count], "await 1", *APPENDS[saved_count:], "await 2"])
        lines, stderr = run_job(root, True, SETUP, operations, [("stdout", "true"), ("stderr", "true", "kill")], "500ms",
                                [*OPTIONS, "--parity", "1", "--spares", "1"], None)
        paths = [root / directory / name for directory in ("output", "tree/run") for name in ("restart", "latest")]
        contents = [path.exists() and " ".join(path.read_text().split()) for path in paths]
        compare_values(f"writes to both names, {saved_count} saved", ("exit status 0", *["old 0 1 2 3"] * 2, "old", "old"),
                       (lines[0], *contents))
exit_with_result()
