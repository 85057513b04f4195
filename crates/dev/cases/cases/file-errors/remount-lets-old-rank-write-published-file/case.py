import glob
import os
import subprocess
import sys

import compile_and_compare as case
from harness import Job

RANK_COUNT, STEP_COUNT = 18, 120


def has_published_step(job, minimum_step):
    """Returns whether the last saved epoch has at least `minimum_step`, and its publication is complete."""
    markers = glob.glob(f"{job.launch_directory}/.respare/run-*/.respare/staging-*/publisher/holder-*/published")
    try:
        return job.has_saved_step(minimum_step) and os.readlink(markers[0]) == str(job.read_events("epoch_saved")[-1]["epoch"])
    except (IndexError, FileNotFoundError):
        return False


model = case.compile_source("../../common/argument_appender.c")
command = ["bash", "-c", f"exec $0 {STEP_COUNT} out$RESPARE_RANK", model]
expected = "".join(f"2 {step}\n" for step in range(STEP_COUNT))
success_count = 0
for attempt_index in range(int(os.environ.get("ATTEMPT_COUNT", "8"))):
    directory = case.create_directory(f"launch{attempt_index}")
    mount_command = ["mount", "--bind", case.create_directory(f"export{attempt_index}"), directory]
    subprocess.run(mount_command, check=True)
    options = ["--ranks", RANK_COUNT, "--ranks-per-node", 6, "--parity", 1, "--spares", 2,
               "--checkpoint-interval", "1s", "--failure-timeout", "2s"]
    job = Job(case.build_directory, directory, options, command, 50, is_in_place=True, gate_steps=[60])
    # A remount during a publication ends the job with status 1 instead.
    case.require_precondition(job.wait_until(lambda: has_published_step(job, 10)), job.get_stderr_tail())
    job.open_gates()
    if not case.is_control:
        subprocess.run(["umount", "--lazy", directory], check=True)
        subprocess.run(mount_command, check=True)
    status = case.get_job_result(job)[0]
    texts = [path.read_text() for path in sorted(directory.glob("out*"))]
    line_counts = [text.count("\n") for text in texts]
    print(f"{status=} {line_counts=}, expected {STEP_COUNT} each", flush=True)
    has_conflict = "changed from outside the job" in job.stderr_path.read_text()
    if has_conflict or (status == 0 and texts != [expected] * RANK_COUNT):
        sys.exit("WRONG: a rank has written a published file after the remount")
    success_count += status == 0
    if case.is_control or success_count == 3:
        break
case.require_precondition(success_count > 0, "every job failed for another reason")
