import subprocess

from compare_file_operations import IS_CONTROL, compare_launchers, exit_with_result

subprocess.run(["mount", "-t", "tmpfs", "tmpfs", "/mnt"], check=True)
RESULTS = "results" if IS_CONTROL else "/mnt/results"
SETUP = f"rm -rf {RESULTS}; mkdir {RESULTS}; cd {RESULTS}; echo old > restart; ln restart latest"
OPERATIONS = f"""
    0 open 0 {RESULTS}/restart wa
    1 unlink {RESULTS}/restart
    0 write 0 10 1
    await 1
    0 write 0 10 2
    0 close 0
    await 2
    1 get {RESULTS}/latest"""
ACTIONS = [("stdout", "true", "kill"), ("stdout", f"cp {RESULTS}/latest published")]
compare_launchers("second", SETUP, OPERATIONS, actions=ACTIONS, options=["--parity", "1", "--spares", "1"])
exit_with_result()
