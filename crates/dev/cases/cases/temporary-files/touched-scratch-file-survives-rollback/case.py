import compile_and_compare as case

SCRIPTS = {
    "mkdir": "set -e; mkdir $1; $0 $1/mesh; echo cold",
    "test": "[ -e $1/mesh ] && start=warm || start=cold; mkdir -p $1; $0 $1/mesh; echo $start",
}
model = case.compile_source()
for variant in case.select_variants("mkdir test"):
    scratch = case.work_directory / f"{variant}.scratch"
    job = case.start_job(variant, ["bash", "-c", SCRIPTS[variant], model, scratch], rank_count=1, gate_steps=[200])
    case.require_precondition(job.wait_for_saved_step(60), job.get_stderr_tail())
    if not case.is_control:
        (scratch / "mesh").touch()
    case.kill_first_worker(job, 60)
    case.compare_values(variant, (0, "cold"), case.get_job_result(job))
case.exit_with_result()
