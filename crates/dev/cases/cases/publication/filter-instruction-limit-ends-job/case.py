import shutil

from compile_and_compare import *

library_directory, library_count = create_directory("libraries"), 50 if is_control else 1000
subprocess.run(["cc", "-shared", "-fPIC", case_directory / "plugin.c", "-o", library_directory / "0.so"], check=True)
for index in range(1, library_count):
    shutil.copy(library_directory / "0.so", library_directory / f"{index}.so")
command = [compile_source(options=["-ldl"]), library_directory, library_count]
job = start_job("plugins", command, rank_count=1, timeout=80)
compare_values("plugins", (0, run_mpiexec("plugins", command, 1)), get_job_result(job))
exit_with_result()
