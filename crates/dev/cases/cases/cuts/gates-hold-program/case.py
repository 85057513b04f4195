import os

import compile_and_compare as case

GATE_STEPS = [50, 120]


def check_gates(name, model, snapshot):
    def count_published_steps():
        path = job.output_directory / "steps.0"
        return path.read_text().count("\n") if path.exists() else 0

    command = ["sh", "-c", 'exec "$0" 150 "steps.$PMIX_RANK"', model]
    expected = case.run_mpiexec(name, command)
    job = case.start_job(name, command, ["--snapshot", snapshot], interval="50ms", timeout=120, gate_steps=GATE_STEPS)
    for step in GATE_STEPS:
        case.require_precondition(job.wait_until(lambda: count_published_steps() >= step), job.get_stderr_tail())
        epoch_count = len(job.read_events("epoch_saved")) + 3
        is_saved = job.wait_until(lambda: len(job.read_events("epoch_saved")) >= epoch_count and job.has_full_redundancy())
        case.compare_values(f"{name}: epochs are saved at the gate's step", (True, step), (is_saved, count_published_steps()))
        job.kill_node(job.get_live_nodes("worker")[0])
        job.open_gates(step)
    case.compare_values(name, (0, expected, 150), (*case.get_job_result(job), count_published_steps()))


os.environ["STEP_MICROSECONDS"] = "0"
check_gates("unmodified", case.compile_source("../../common/argument_appender.c"), "image")
for snapshot_kind in ("image", "regions"):
    check_gates(snapshot_kind, case.compile_source(uses_api=True), snapshot_kind)
case.exit_with_result()
