from compare_file_operations import IS_CONTROL, exit_with_result, run_job, work_directory
from verdict import compare_values

SCRATCH = "../../scratch"
START = f"""
    0 mkdir {SCRATCH}/work
    0 sh echo header > {SCRATCH}/work/data
    0 link {SCRATCH}/work/data result
    0 sh echo record >> result"""
VARIANTS = {
    "renamed": (f"0 rename {SCRATCH}/work {SCRATCH}/done", []),
    "removed": ("await 1", [("stderr", f"rm {SCRATCH}/work/data")]),
}
for label, (operation, actions) in ({"control": ("0 get result", [])} if IS_CONTROL else VARIANTS).items():
    root = work_directory / label
    lines, _ = run_job(root, True, f"mkdir {SCRATCH}", f"{START}\n{operation}", actions, "never", (), None)
    actual = (lines[0], (root / "tree/run/result").read_text())
    compare_values(label, ("exit status 0", "header\nrecord\n"), actual)
exit_with_result()
