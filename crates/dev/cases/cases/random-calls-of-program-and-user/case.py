"""A job may stop only if its program writes a file that has, or has had, several names."""
import os
import re

from compare_file_operations import exit_with_result, report_comparison, run_job, work_directory
from generator import SETUP, Generator

FIRST_SEED, SEED_COUNT = int(os.environ.get("FIRST_SEED", "0")), int(os.environ.get("SEED_COUNT", "0"))
# Seeds 0, 10 and 26 have each shown a bug.
for seed in range(FIRST_SEED, FIRST_SEED + SEED_COUNT) or [0, 2, 3, 4, 10, 26]:
    script = Generator(seed, work_directory / f"{seed}.model")
    arguments = (SETUP, "\n".join(script.operations), script.actions, script.interval, ["--replace-nodes"], None)
    expected, _ = run_job(work_directory / f"{seed}.plain", False, *arguments)
    actual, stderr = run_job(work_directory / f"{seed}.protected", True, *arguments)
    if script.has_linked_write and re.fullmatch("exit status [12]", actual[0]) and "hard link" in stderr:
        print(f"seed {seed}: RIGHT (the job has stopped)")
        continue
    report_comparison(f"seed {seed}", expected, actual, stderr)
    if actual != expected:
        print(*(f"    {number}: {line}" for number, line in enumerate(script.operations, 1)), *script.actions, sep="\n")
exit_with_result()
