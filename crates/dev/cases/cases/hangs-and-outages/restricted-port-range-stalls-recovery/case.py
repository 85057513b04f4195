from compile_and_compare import *

model = compile_source(mpi="mpich")
first_port = int(os.environ.get("FIRST_PORT", "29200")) + os.getpid() % 37 * 20
last_port = first_port + (19 if is_control else 1)
os.environ.update(UCX_TLS="tcp,self", UCX_NET_DEVICES="lo", UCX_TCP_PORT_RANGE=f"{first_port}-{last_port}")
job = start_job("ports", [model], timeout=25, gate_steps=[120])
kill_first_worker(job, 60)
is_recovered = job.wait_until(lambda: job.read_events("recovery_completed"))
print(job.get_stderr_tail(8))
job.process.send_signal(2)
job.process.wait(20)
compare_values("the recovery completes within 20 s", True, is_recovered)
exit_with_result()
