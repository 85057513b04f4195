from compile_and_compare import *

SCRIPT = """(until test -e finished; do echo sample >> monitor.log; sleep 0.2; done; echo end >> monitor.log) &
until test -s monitor.log; do sleep 0.05; done
"$@"; touch finished; wait; tail -n 1 monitor.log"""
# A refused cut is retried after the failure timeout, so the third refusal, at 11 s, exceeds the limit of 10 s.
job = start_job("launch", ["bash", "-c", SCRIPT, "wrapper", compile_source(), 1 if is_control else 14],
                rank_count=1, failure_timeout="5500ms")
compare_values("last line of monitor.log", (0, "end"), get_job_result(job))
exit_with_result()
