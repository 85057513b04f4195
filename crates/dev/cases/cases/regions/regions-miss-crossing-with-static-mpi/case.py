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
flags = ["-l:libmpich.a" if flag == "-lmpich" and not is_control else flag for flag in flags]
libraries = [f"-L{build_directory}", f"-Wl,-rpath,{build_directory}", "-lrespare", *flags, "-lm", "-fno-lto"]
includes = [f"-I{include_directory}", f"-I{case_directory}/../../common"]


def start_model(name, source, launcher=()):
    model = work_directory / f"{name}-model"
    subprocess.run(["gcc", "-s", *includes, case_directory / source, "-o", model, *libraries], check=True)
    return start_job(name, [*launcher, model], ["--snapshot", "regions", "--ranks-per-node", 2])


job = start_model("crossing", "model.c")
if job.wait_for_saved_step(0):
    job.kill_node(job.get_live_nodes("worker")[0])
    compare_values("message count after a restore", (0, "1"), get_job_result(job))
else:
    compare_values("refusal", (1, True), (job.wait_for_exit(), "in flight" in job.stderr_path.read_text()))
job = start_model("balanced", "../regions-miss-crossing-with-standard-abi/balanced.c")
compare_values("balanced messages", (0, "9900"), get_job_result(job))
# The agent sets this variable for the ranks of a site's launcher.
job = start_model("attributes", "../../mpi-launcher/standard-abi-loses-appnum/model.c", ["env", "RESPARE_APPLICATION_INDEX=3"])
compare_values("attributes", (0, "3 0 1"), get_job_result(job))
exit_with_result()
