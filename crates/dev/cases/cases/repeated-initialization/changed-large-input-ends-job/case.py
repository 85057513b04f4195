import os

from compile_and_compare import *

SIZES = {"edited": 2 << 20, "touched": 2 << 20, "removed": 2 << 20, "uncopied": 300 << 20}
# With the pipe, a restore of regions repeats the script.
SCRIPT = f'exec 9<<< ""; set -e; text=$(head -qc 1 {" ".join(SIZES)}); "$1" 200; echo $text'
models = {"image": compile_source("../../common/argument_appender.c"),
          "regions": compile_source("../../common/argument_printer.c", uses_api=True, output_name="regions-model")}
for variant in ("image-append", "image-edit", "regions-append", "regions-edit"):
    snapshot, change = variant.split("-")
    directory = create_directory(variant)
    for name, size in SIZES.items():
        with (directory / name).open("wb") as file:
            file.write(b"1")
            file.truncate(size)
    job = start_job(variant, ["bash", "-c", SCRIPT, "wrapper", models[snapshot]], ["--snapshot", snapshot], rank_count=1, gate_steps=[150])
    require_precondition(job.wait_for_saved_step(1), job.get_stderr_tail())
    if snapshot == "regions":
        # A thread reads the uncopied input after the first cut, and a later seal stores its checksum.
        has_checksum = job.wait_until(lambda path=directory: any(name.endswith(".checksum") for _, _, names in os.walk(path) for name in names))
        require_precondition(has_checksum, job.get_stderr_tail())
    (directory / "edited").write_text("2")
    (directory / "touched").touch()
    (directory / "removed").unlink()
    with (directory / "uncopied").open("r+b") as file:
        file.write(b"2" if change == "edit" else b"")
        file.seek(SIZES["uncopied"])
        file.write(b"record")
    kill_first_worker(job, 30)
    status, text = get_job_result(job)
    if variant != "regions-edit":
        compare_values(variant, (0, "1111", True), (status, text[-4:], bool(job.read_events("recovery_started"))))
    else:
        compare_values(variant, (2, True), (status, '"uncopied" has changed' in job.stderr_path.read_text()))
exit_with_result()
