from compile_and_compare import *

command = [compile_source()]
expected = run_mpiexec("maxloc", command)
job = start_job("maxloc", command, ["--ranks-per-node", 2 if is_control else 1])
result = get_job_result(job)
# The misplaced pairs can also corrupt the target's heap, which ends the job with SIGABRT or SIGSEGV.
require_precondition(result[0] in (0, 134, 139), f"the job exited with {result[0]}")
compare_values("maxloc", (0, expected), result)
exit_with_result()
