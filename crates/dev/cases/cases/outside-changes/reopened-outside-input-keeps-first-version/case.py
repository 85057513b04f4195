from compile_and_compare import *

# No image of a wrapper can give the program its pipe again, so a restore repeats the script.
SCRIPT = 'exec 9<<< "" 7< "$1"; "$0" finished 7<&-; cat <&7'
model = compile_source("../../common/argument_printer.c", uses_api=True)
for variant in select_variants("small large replaced"):
    path = create_directory("inputs") / variant
    # The link makes the target a staged directory although the case runs in a temporary one.
    (create_directory(variant) / "inputs").symlink_to(path.parent)
    padding = "x" * (2 << 20 if variant == "large" else 0)
    path.write_text("old" + padding)
    time.sleep(0.1)  # A file that changes in the tick of the job's start counts as the initialization's own work.
    job = start_job(variant, ["bash", "-c", SCRIPT, model, f"inputs/{variant}" if variant == "large" else path], ["--snapshot", "regions"], rank_count=1, gate_steps=[150])
    require_precondition(job.wait_for_saved_step(20), job.get_stderr_tail())
    if variant == "replaced":
        path.unlink()
    with path.open("w" if variant == "replaced" else "r+") as file:
        file.write("new")
    if not is_control:
        kill_first_worker(job, 150)
    compare_values(f"{variant}: stdout", (0, "finished\n" + ("old" if variant == "replaced" else "new") + padding), get_job_result(job))
exit_with_result()
