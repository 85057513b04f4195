import compile_and_compare as case

command = [case.compile_source(), case.build_directory / "librespare.so"]
job = case.start_job("job", command, ["--snapshot", "regions"])
case.compare_values("job", (0, ""), case.get_job_result(job))
case.exit_with_result()
