from compile_and_compare import *

directory = create_directory("temporary")
os.environ["TMPDIR"] = str(directory)
(directory / "table").write_text("original\n")
os.link(directory / "table", directory / "alias")
job = start_job("launch", [compile_source(), "echo first >> table", "echo last >> table; cat alias"], gate_steps=[200])
if not is_control:
    kill_first_worker(job, 20)
compare_values("status and content of alias", (0, "original\nfirst\nlast"), get_job_result(job))
exit_with_result()
