from compile_and_compare import *

for mpi in ("openmpi", "mpich"):
    model = compile_source(mpi=mpi)
    configuration = work_directory / f"{mpi}.conf"
    configuration.write_text(f"# servers\n1,3-4 {model} server%o\n* {model} ocean\n")
    for name, options, command, expected in [
        ("colon", [], ["-n", 4, model, "ocean", ":", "-n", 3, "--ranks-per-node", 2, model, "server"],
         "ocean:0:0/3 ocean:0:1/3 ocean:0:2/3 ocean:0:0/1 server:1:0/2 server:1:1/2 server:1:0/1"),
        ("multi-prog", ["--multi-prog"], [configuration],
         "ocean:0:0/3 server0:0:1/3 ocean:0:2/3 server1:0:0/3 server2:0:1/3 ocean:0:2/3 ocean:0:0/1"),
    ]:
        job = start_job(f"{name}-{mpi}", command, ["--ranks-per-node", 3, *options], rank_count=7, gate_steps=[5])
        kill_first_worker(job, 3)
        status, stdout = get_job_result(job)
        compare_values(f"{name} with {mpi}", (0, sorted(expected.split())), (status, sorted(stdout.split())))
exit_with_result()
