import contextlib

from compile_and_compare import *


def read_logs(name, run_program):
    directory = create_directory(name)
    with contextlib.ExitStack() as stack:
        files = [stack.enter_context(open(directory / f"{variant}.log", "ab", buffering=0)) for variant in variants]
        for file in files:
            file.write(b"header\n" * 10000)
        run_program()
        for file in files:
            file.write(b"outside\n")
    return {path.name: path.read_text().replace("header\n" * 9999, "...") for path in sorted(directory.glob("[!.]*"))}


def run_job():
    job = Job(build_directory, work_directory / "job", ["--ranks", 1, "--checkpoint-interval", "10m"], command, is_in_place=True)
    compare_values("status and stdout", (0, ""), get_job_result(job))


variants = select_variants("before after both held overwritten", "unchanged")
command = [compile_source(), *variants]
expected = read_logs("logs-plain", lambda: run_mpiexec("logs", command, rank_count=1))
actual = read_logs("job", run_job)
for name in sorted(expected | actual):
    compare_values(name, expected.get(name), actual.get(name))
exit_with_result()
