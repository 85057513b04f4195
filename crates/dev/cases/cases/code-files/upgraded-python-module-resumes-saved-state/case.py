import py_compile
import sys

import compile_and_compare as case

SCRIPT = "import os, sys; sys.path.append(sys.argv[1]); import forcing; os.execl(sys.argv[2], 'model', forcing.VALUE)"
module_path = case.create_directory("environment/lib/python3/site-packages") / "forcing.py"


def install_module(value):
    module_path.write_text(f"VALUE = {value!r}\n")
    py_compile.compile(module_path)


install_module("first")
model = case.compile_source("../../common/argument_printer.c", uses_api=True)
command = [sys.executable, "-c", SCRIPT, module_path.parent, model]
job = case.start_job("launch", command, ["--snapshot", "regions"], rank_count=1, gate_steps=[200])
case.require_precondition(job.wait_until(lambda: len(job.read_events("epoch_saved")) > 1), job.get_stderr_tail())
install_module("second")
if not case.is_control:
    case.kill_first_worker(job, 0)
case.compare_values("forcing", (0, "first"), case.get_job_result(job))
case.require_precondition(case.is_control or job.read_events("recovery_started"), "no recovery started")
case.exit_with_result()
