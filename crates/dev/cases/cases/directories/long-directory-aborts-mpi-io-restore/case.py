import compile_and_compare as case

command = [case.compile_source(), "d" * (1 if case.is_control else 240)]
expected = case.run_mpiexec("launch", [*command, 0])
job = case.start_job("launch", [*command, 50000], gate_steps=[60])
case.kill_first_worker(job, 3)
case.compare_values("result", (0, expected), case.get_job_result(job))
case.exit_with_result()
