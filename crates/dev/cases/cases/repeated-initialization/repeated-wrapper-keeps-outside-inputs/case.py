import pathlib
import shutil
import tempfile

import compile_and_compare as case

SCRIPT = """set -e; ln -sf "$1/linked" .; test -f "$1/removed"; cp -a "$1"/{removed,large,model} .
values=$(head -qc 1 linked removed large "$1/edited" "$1/latest/value" "$1"/listed/* $(find "$1/found" -type f))
./model "$1/edited" < "$1/edited"; echo $values $(cat "$1/edited")"""
model = case.compile_source(uses_api=True)
# The build directory is not temporary in CI.
with tempfile.TemporaryDirectory(dir=case.build_directory) as parent:
    jobs = {}
    for snapshot in ("image", "regions"):
        directory = pathlib.Path(parent, snapshot)
        directory.mkdir()
        shutil.copy(model, directory / "model")
        for name in ("linked", "removed", "edited", "large"):
            (directory / name).write_text("1" * (2 << 20 if name == "large" else 1))
        for name in ("first/value", "second/value", "listed/a", "found/a"):
            (directory / name).parent.mkdir()
            (directory / name).write_text("2" if name == "second/value" else "1")
        (directory / "latest").symlink_to("first")
        command = ["bash", "-c", SCRIPT, "wrapper", directory]
        job = jobs[snapshot] = case.start_job(snapshot, command, ["--snapshot", snapshot], rank_count=1, gate_steps=[200])
        case.require_precondition(job.wait_for_saved_step(0), job.get_stderr_tail())
        for name in ("linked", "edited", "large", "model", "listed/b", "found/b"):
            (directory / name).write_text("2")
        (directory / "latest").unlink()
        (directory / "latest").symlink_to("second")
        (directory / "removed").unlink()
        if not case.is_control:
            case.kill_first_worker(job, 0)
    for snapshot, job in jobs.items():
        case.compare_values(snapshot, (0, "1 1\n1111111 2"), case.get_job_result(job))
        case.require_precondition(case.is_control or job.read_events("recovery_started"), "no recovery started")
case.exit_with_result()
