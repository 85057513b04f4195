from compare_file_operations import run_job, work_directory
from verdict import compare_values, exit_with_result, is_control

SETUP = "mkdir ../../scratch; echo old > ../../scratch/first; ln ../../scratch/first ../../scratch/second"
DIRECTORY = "results" if is_control else "renamed"
OPERATIONS = ["0 sh mkdir results", "0 rename ../../scratch/second results/second",
              *([] if is_control else ["0 rename results renamed"]), f"0 sh echo new >> {DIRECTORY}/second"]
root = work_directory / "job"
lines, stderr = run_job(root, True, SETUP, "\n".join(OPERATIONS), [], "never", ["--parity", "1", "--spares", "0"], None)
print(*lines, stderr, sep="\n")
if lines[0] != "exit status 2" or "the other name would miss the write" not in stderr:
    contents = [path.read_text().split() for path in (root / "tree/run" / DIRECTORY / "second", root / "scratch/first")]
    compare_values("status and both names", ("exit status 0", ["old", "new"], ["old", "new"]), (lines[0], *contents))
exit_with_result()
