import signal

from compile_and_compare import *

model = compile_source()


def is_running(pid):
    try:
        return pathlib.Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[0] != "Z"
    except (FileNotFoundError, ProcessLookupError):
        return False


for ending in select_variants("exit SIGINT SIGKILL"):
    job = start_job(ending, [model, "same_group" if is_control else "new_session", 0 if ending == "exit" else 2000],
                    rank_count=1, interval="1m")
    job.wait_until(lambda: "child_pid=" in job.stderr_path.read_text())
    child_pid = int(job.stderr_path.read_text().split("child_pid=")[1].split()[0])
    if ending != "exit":
        job.process.send_signal(getattr(signal, ending))
    status = job.wait_for_exit()
    time.sleep(2)
    has_survived = is_running(child_pid)
    if has_survived:
        os.kill(child_pid, signal.SIGKILL)
    compare_values(f"{ending} (status {status}): the child runs 2 s after `respare run` has ended", False, has_survived)
exit_with_result()
