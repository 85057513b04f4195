"""After the last rollback, a wrapper must report its program's crash as it does under mpiexec."""
from compile_and_compare import *

WRAPPER = '"$0"; status=$?; [ $status = 0 ] || { sleep 0.2; echo "crash status=$status"; }; exit $status'

command = [*([] if is_control else ["bash", "-c", WRAPPER]), compile_source()]
job = start_job("crash", command, interval="1h", timeout=80)
compare_values("crash", (139, "crash status=139"), get_job_result(job))
for label, script, options, expected_status in [
    ("one-worker", '"$0" || { sleep 0.5; exit 7; }', ["--ranks-per-node", 2], 7),
    ("hidden-status", '"$0"; true', [], 1),
    ("running-wrapper", '"$0"; sleep 600', [], 1),
]:
    job = start_job(label, ["bash", "-c", script, command[-1]], options, interval="1h", failure_timeout="2s", timeout=80)
    compare_values(label, expected_status, job.wait_for_exit())
exit_with_result()
