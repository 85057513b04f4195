import subprocess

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
flags = ["-l:libmpich.a" if flag == "-lmpich" else flag for flag in flags]
libraries = [f"-L{build_directory}", f"-Wl,-rpath,{build_directory}", "-lrespare", *flags, "-lm", "-fno-lto"]
includes = [f"-I{include_directory}", f"-I{case_directory}/../../common"]
ocean, server = work_directory / "ocean", work_directory / "server"
for program, options in [(ocean, []), (server, [] if is_control else ["-DUSES_EXCLUSION"])]:
    subprocess.run(["gcc", "-s", *includes, *options, case_directory / "model.c", "-o", program, *libraries], check=True)
command = ["-n", 1, ocean, ":", "-n", 1, server]
job = start_job("coupled", command, ["--snapshot", "regions", "--ranks-per-node", 2], gate_steps=[3])
job.wait_for_saved_step(3)
compare_values("status of two static programs with complete epochs", 0, get_job_result(job)[0])
exit_with_result()
