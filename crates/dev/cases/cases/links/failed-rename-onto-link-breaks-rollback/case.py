from compare_file_operations import IS_CONTROL, compare_launchers, exit_with_result, work_directory

SCRATCH = work_directory / "scratch"
SETUP = f"rm -rf {SCRATCH}; mkdir -p {SCRATCH}/old {SCRATCH}/new; echo old > {SCRATCH}/old/state; echo new > {SCRATCH}/new/state"
compare_launchers("rollback", SETUP, f"""
    0 symlink old {SCRATCH}/latest
    0 {"stat" if IS_CONTROL else "rename"} {SCRATCH}/new {SCRATCH}/latest
    0 unlink {SCRATCH}/old/state
    await 1
    0 get {SCRATCH}/latest/state
    """, [("stderr", "true", "kill")], interval="never")
exit_with_result()
