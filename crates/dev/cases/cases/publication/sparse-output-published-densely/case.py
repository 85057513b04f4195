import zlib

import compile_and_compare as case


def describe_file(path):
    """Returns the length, the checksum, and whether less than 1 MiB is allocated."""
    return path.stat().st_size, zlib.crc32(path.read_bytes()), path.stat().st_blocks < 2048


command = [case.compile_source(), 1 if case.is_control else 4000000]
expected = case.run_mpiexec("launch", command, 1, environment={"STEP_MICROSECONDS": "0"})
job = case.start_job("launch", command, rank_count=1, timeout=120, gate_steps=[200])
case.kill_first_worker(job, 10)
case.compare_values("result", (0, expected), case.get_job_result(job))
case.compare_values("file", describe_file(case.work_directory / "launch-plain/field"),
                    describe_file(job.output_directory / "field"))
case.exit_with_result()
