import os
import subprocess

import compile_and_compare as case

os.environ["UCX_TLS"] = "tcp,self"
case.MPI_COMMANDS["static"] = ("gcc", None)
flags = subprocess.check_output(["pkg-config", "--static", "--cflags", "--libs", "mpich"], text=True).split()
OPTIONS = {"static": ["-l:libmpich.a" if flag == "-lmpich" else flag for flag in flags] + ["-fno-lto"]}
VARIANTS = "mpich-images-checked mpich-regions-unchecked mpich5-images-checked mpich5-regions-unchecked static-regions-unchecked"
for variant in case.select_variants(VARIANTS):
    mpi, snapshot, check = variant.split("-")
    uses_regions = snapshot == "regions"
    options = ["-DUSES_REGIONS"] * uses_regions + OPTIONS.get(mpi, [])
    model = case.compile_source(mpi=mpi, options=options, uses_api=uses_regions)
    trigger_path = case.work_directory / f"{variant}.trigger"
    if not case.is_control:
        trigger_path.touch()
    job_options = ["--snapshot", "regions"] * uses_regions
    job = case.start_job(variant, [model, check, trigger_path], job_options, rank_count=3, interval="10ms", timeout=100)
    if not case.is_control:
        job.wait_until(lambda job=job: "reset descriptor" in job.stderr_path.read_text())
        trigger_path.unlink()
    status, _ = case.get_job_result(job)
    stderr = job.stderr_path.read_text()
    case.require_precondition(case.is_control or "reset descriptor" in stderr, "rank 2 has reset no connection")
    case.compare_values(f"{variant} returns wrong data", False, "wrong_count=" in stderr)
    case.compare_values(variant, (0, ["0"] * 15), (status, (job.output_directory / "log").read_text().split()))
case.exit_with_result()
