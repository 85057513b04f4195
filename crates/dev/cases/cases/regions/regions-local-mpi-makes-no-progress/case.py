import os
import subprocess

import compile_and_compare as case

loader = case.work_directory / "loader"
# As a dependency of the plugin alone, librespare would share its scope.
libraries = ["-Wl,--no-as-needed", f"-L{case.build_directory}", f"-Wl,-rpath,{case.build_directory}", "-lrespare"]
subprocess.run(["gcc", case.case_directory / "loader.c", "-o", loader, *libraries], check=True)
plugin = case.compile_source(mpi="mpich", options=["-shared", "-fPIC"], uses_api=True)
os.environ["UCX_TLS"] = "tcp,self"
job = case.start_job("job", [loader, plugin], ["--snapshot", "regions"], interval="50ms")
case.compare_values("job", (0, ""), case.get_job_result(job))
case.compare_values("generation count", 1, len(job.read_events("rank_started")) // 2)
case.exit_with_result()
