import pathlib
import tempfile

import compile_and_compare as case

model = case.compile_source()
# The input must be outside the temporary directories.
input_directory = tempfile.TemporaryDirectory(dir=case.build_directory)
input_path = pathlib.Path(input_directory.name, "input")
for variant in case.select_variants("unprotected unstaged early_sender rewritten_input"):
    directory = case.create_directory(f"{variant}/logs")
    options = {"unprotected": ["--unprotected-directory", directory], "unstaged": ["--no-stage-relative-paths"]}
    input_path.write_text("111")
    job = case.start_job(variant, [model, variant, "logs/steps", input_path], options.get(variant, []), rank_count=3, interval="1s",
                         timeout=120)
    case.require_precondition(job.wait_until(lambda job=job: "rank 2 waits" in job.stderr_path.read_text()),
                              job.get_stderr_tail())
    input_path.write_text("222")
    status, _ = case.get_job_result(job)
    log_path = (directory if variant in options else job.output_directory / "logs") / "steps"
    line_count = len(log_path.read_text().splitlines()) if log_path.exists() else 0
    case.compare_values(variant, (0, 600), (status, line_count))
case.exit_with_result()
