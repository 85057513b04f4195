import pathlib
import subprocess

import compile_and_compare as case

LIBRARY_PATH = pathlib.Path("/usr/share/doc/libsite.so")
# No image of a wrapper can give the program its pipe again, so a restore repeats the script.
REPEAT = 'exec 9<<< ""; '
# Each script, and the text of its error.
VARIANTS = {
    "name": (REPEAT + 'mktemp -d run.XXXXXX > /dev/null; "$1" done', 'has created "run.'),
    "link": (REPEAT + 'ln -s "$(mktemp -u)" work; "$1" done', 'has linked "work"'),
    "argument": (REPEAT + '"$1" done $$', "has given rank 0 the arguments"),
    "library": (f'LD_PRELOAD="$LD_PRELOAD {LIBRARY_PATH}" "$1" done', f'another build of "{LIBRARY_PATH}"'),
    "late-library": (f'LATE_LIBRARY={LIBRARY_PATH} "$1" done', f'another build of "{LIBRARY_PATH}"'),
    "temporary": (REPEAT + 'mv "$(mktemp input.XXXXXX)" input; "$1" done "--scratch=$(mktemp -u)"', None),
}


def install_library(version: int) -> None:
    LIBRARY_PATH.unlink(missing_ok=True)
    subprocess.run(["cc", "-shared", "-xc", "-", "-o", LIBRARY_PATH], input=f"int version = {version};", text=True, check=True)


subprocess.run(["mount", "-t", "tmpfs", "tmpfs", LIBRARY_PATH.parent], check=True)
model = case.compile_source(uses_api=True)
for variant in case.select_variants(" ".join(VARIANTS)):
    script, error_text = VARIANTS[variant]
    install_library(1)
    job = case.start_job(variant, ["bash", "-c", script, "wrapper", model], ["--snapshot", "regions"], rank_count=1, gate_steps=[200])
    case.require_precondition(job.wait_for_saved_step(2), job.get_stderr_tail())
    install_library(2)
    if not case.is_control:
        case.kill_first_worker(job, 1)
    status, text = case.get_job_result(job)
    if error_text and not case.is_control:
        case.compare_values(variant, (2, "", True), (status, text, error_text in job.stderr_path.read_text()))
    else:
        case.compare_values(variant, (0, "done"), (status, text))
case.exit_with_result()
