import subprocess
import sys

import compile_and_compare as case

model = case.compile_source()
for variant in case.select_variants("execute dlopen"):
    tool = case.create_directory(f"{variant}-project") / "tool"
    # The link makes its target a staged directory although the case runs in a temporary one.
    (case.create_directory(variant) / "project").symlink_to(tool.parent)
    options = ["-shared", "-fPIC"] if variant == "dlopen" else []
    subprocess.run(["gcc", *options, case.case_directory / "tool.c", "-o", tool], check=True)
    inode = tool.stat().st_ino
    load = f"{sys.executable} -c 'import ctypes; ctypes.CDLL(\"project/tool\")'"
    use = load if variant == "dlopen" else "project/tool"
    replacement = "true" if case.is_control else "cp project/tool project/new && mv project/new project/tool"
    job = case.start_job(variant, ["bash", "-ec", f"{use}; exec {model} '{replacement}'"], gate_steps=[150])
    is_published = job.wait_until(lambda tool=tool, inode=inode: case.is_control or tool.stat().st_ino != inode)
    case.require_precondition(is_published, job.get_stderr_tail())
    case.kill_first_worker(job, 10)
    case.compare_values(variant, (0, "done"), case.get_job_result(job))
case.exit_with_result()
