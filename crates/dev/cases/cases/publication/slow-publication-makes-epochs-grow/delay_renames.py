"""Runs the model under respare, delays each rename of its agents with strace, and compares the steps of two epochs."""
import itertools
import pathlib
import subprocess
import sys

from harness import Job

build_directory, launch_directory, model, delay_milliseconds = sys.argv[1:]
pathlib.Path(launch_directory, "results").mkdir(parents=True)
stop_path = pathlib.Path(f"{launch_directory}.stop")
options = ["--ranks", 3, "--spares", 0, "--checkpoint-interval", "100ms"]
job = Job(build_directory, launch_directory, options, [model], 300, is_in_place=True, environment={"STOP_FILE": str(stop_path)})
assert job.wait_for_saved_step(1), job.get_stderr_tail()
tracers = [subprocess.Popen(["strace", "-qqf", "-o", "/dev/null", "-e", "trace=/^rename", "-e",
                             f"inject=/^rename:delay_enter={delay_milliseconds}ms", "-p", str(event["pid"])])
           for event in job.read_events("node_started") if delay_milliseconds != "0"]
first_index = len(job.read_events("epoch_saved"))


def list_durations():
    times = [event["time"] for event in job.read_events("epoch_saved")[first_index:]]
    return [round(end - start, 1) for start, end in itertools.pairwise(times)]


def has_grown():
    durations = list_durations()
    return len(durations) >= 2 and durations[-1] > max(3, 1.5 * durations[0])


assert job.wait_until(lambda: has_grown() or len(list_durations()) >= 12), job.get_stderr_tail()
for tracer in tracers:
    tracer.kill()
    tracer.wait()
print(f"seconds between epochs: {list_durations()}")
is_wrong = has_grown()
stop_path.touch()
assert job.wait_for_exit() == 0, job.get_stderr_tail()
print("THE EPOCHS GROW" if is_wrong else "RIGHT")
sys.exit(int(is_wrong))
