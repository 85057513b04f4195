"""A job may stop only if its program writes a file that has, or has had, several names."""
import os
import re
import subprocess
from pathlib import Path

from compare_file_operations import exit_with_result, report_comparison, run_job, work_directory
from generator import SETUP, Generator

case_directory, serial_program = Path(__file__).parent, work_directory / "serial_operations"
subprocess.run(["cc", "-O1", "-I", case_directory, "-o", serial_program, case_directory / "../../common/file_operations.c"], check=True)
FIRST_SEED, SEED_COUNT = int(os.environ.get("FIRST_SEED", "0")), int(os.environ.get("SEED_COUNT", "0"))
for seed in range(FIRST_SEED, FIRST_SEED + SEED_COUNT) or [0, 2, 3, 4, 10, 26]:
    script = Generator(seed, work_directory / f"{seed}.model")
    operations = "\n".join(script.operations)
    arguments = (script.actions, script.interval, ["--replace-nodes"], None)
    # Rank 1 keeps no descriptor, so one process can make the calls of both.
    serial_operations = re.sub("^1 ", "0 ", operations, flags=re.MULTILINE)
    expected, _ = run_job(work_directory / f"{seed}.plain", False, SETUP, serial_operations, *arguments, serial_program)
    actual, stderr = run_job(work_directory / f"{seed}.protected", True, SETUP, operations, *arguments)
    if script.has_linked_write and re.fullmatch("exit status [12]", actual[0]) and "hard link" in stderr:
        print(f"seed {seed}: RIGHT (the job has stopped)")
        continue
    report_comparison(f"seed {seed}", expected, actual, stderr)
    if actual != expected:
        print(*(f"    {number}: {line}" for number, line in enumerate(script.operations, 1)), *script.actions, sep="\n")
exit_with_result()
