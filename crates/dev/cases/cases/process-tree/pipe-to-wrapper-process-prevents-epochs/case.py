from compile_and_compare import *

model = compile_source("../../common/argument_appender.c")
scripts = {"stderr": '"$0" 100 2> >(cat >&2)', "stdin": 'head -c 1000000 /dev/zero | "$0" 100', "none": '"$0" 100'}
for variant in select_variants("stderr stdin", "none"):
    job = start_job(variant, ["bash", "-c", scripts[variant], model], rank_count=1, interval="100ms")
    status = get_job_result(job)[0]
    has_epoch = any(0 < event["step"] < 100 for event in job.read_events("epoch_saved"))
    compare_values(variant, "status=0 has_epoch=True", f"{status=} {has_epoch=}")
exit_with_result()
