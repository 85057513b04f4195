from compile_and_compare import *

commands = {
    "directory-to-file": ("rm -r data && echo value > data", "cat data"),
    "link-to-directory": ("rm link && mv data link", "cat link/table"),
    "link-to-new-directory": ("rm link && mkdir link && echo other > link/table", "cat data/table"),
}
model = compile_source()
for variant in select_variants(" ".join(commands)):
    directory = create_directory(f"temporary-{variant}")
    os.environ["TMPDIR"] = str(directory)
    (directory / "data").mkdir()
    (directory / "data/table").write_text("value\n")
    (directory / "link").symlink_to("data")
    job = start_job(variant, [model, *commands[variant]], gate_steps=[200])
    if not is_control:
        kill_first_worker(job, 20)
    compare_values(variant, (0, "value"), get_job_result(job))
exit_with_result()
