import compile_and_compare as case

model = case.compile_source(uses_api=True)
for variant in case.select_variants("rewrite append"):
    (case.create_directory(variant) / "number").write_text("5\n")
    job = case.start_job(variant, [model, variant], ["--snapshot", "regions"], rank_count=1, gate_steps=[200])
    if not case.is_control:
        case.kill_first_worker(job, 3)
    status, text = case.get_job_result(job)
    is_named = 'reads "number", which steps have updated' in job.stderr_path.read_text()
    case.compare_values(variant, (0, "5", False) if case.is_control else (2, "", True), (status, text, is_named))
case.exit_with_result()
