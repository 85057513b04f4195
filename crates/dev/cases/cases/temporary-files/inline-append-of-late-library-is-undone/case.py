import shutil
import subprocess

from compile_and_compare import (
    case_directory,
    compare_values,
    compile_source,
    create_directory,
    exit_with_result,
    get_job_result,
    is_control,
    require_precondition,
    start_job,
)

directory, library_count = create_directory("libraries"), 50 if is_control else 250
subprocess.run(["cc", "-shared", "-fPIC", case_directory / "plugin.c", "-o", directory / "0.so"], check=True)
for index in range(1, library_count):
    shutil.copy(directory / "0.so", directory / f"{index}.so")
model = compile_source(options=["-ldl"])
for variant in ["open-first", "load-first"]:
    log = create_directory("scratch") / variant
    log.write_text("old\n")
    job = start_job(variant, [model, variant, directory, library_count, log], rank_count=1, interval="never", gate_steps=[0])
    require_precondition(job.wait_until(lambda log=log: "inline" in log.read_text()), job.get_stderr_tail())
    with log.open("a") as file:
        file.write("other\n")
    job.kill_node(job.get_live_nodes("worker")[0])
    compare_values(variant, (0, ["inline", "libc", "old", "other"]), (get_job_result(job)[0], sorted(log.read_text().split())))
exit_with_result()
