import subprocess
import sys

from compile_and_compare import (
    build_directory,
    case_directory,
    compare_values,
    exit_with_result,
    get_job_result,
    include_directory,
    is_control,
    start_job,
    work_directory,
)

flags = subprocess.check_output(["pkg-config", "--static", "--cflags", "--libs", "mpich"], text=True).split()
flags = ["-l:libmpich.a" if flag == "-lmpich" and not is_control else flag for flag in flags]
libraries = [f"-L{build_directory}", f"-Wl,-rpath,{build_directory}", "-lrespare", *flags, "-lm", "-fno-lto"]
model = work_directory / "model"
includes = [f"-I{include_directory}", f"-I{case_directory}/../../common", *sys.argv[5:]]
subprocess.run(["gcc", "-s", *includes, case_directory / "model.c", "-o", model, *libraries], check=True)
job = start_job("crossing", [model], ["--snapshot", "regions", "--ranks-per-node", 2])
status, _ = get_job_result(job)
compare_values("status and saved epochs", (1, False), (status, bool(job.read_events("epoch_saved"))))
balanced_model = work_directory / "balanced-model"
subprocess.run(["gcc", "-s", *includes, case_directory / "balanced.c", "-o", balanced_model, *libraries], check=True)
job = start_job("balanced", [balanced_model], ["--snapshot", "regions", "--ranks-per-node", 3], rank_count=3, gate_steps=[3])
job.wait_for_saved_step(3)
compare_values("status with complete epochs of unequal groups", 0, get_job_result(job)[0])
exit_with_result()
