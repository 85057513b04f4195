import os
import signal
import time

from namespace_cluster import run_shell
from outage_job import OutageJob

job = OutageJob(["--checkpoint-interval", "2s", "--failure-timeout", "5s", "--slow-node-timeout", os.environ.get("SLOW_NODE_TIMEOUT", "10s")])
job.add_mpi_network()
job.start_job(epoch_count=2)
EXPECTED_REASONS = {"loss": "eth1 loses", "rate": "link eth1", "flapping": "eth1 loses", "stops": "is stopped"}


def run_fault_cycle(fault, host):
    if fault == "flapping":
        run_shell(f"ip link set fabric{host} nomaster; sleep 0.2; ip link set fabric{host} master bridge1; sleep 0.8")
    elif fault == "stops":
        for number in (signal.SIGSTOP, signal.SIGCONT):
            job.signal_host(host, number)
            time.sleep(0.1)


degraded_hosts = []
for index, fault in enumerate(os.environ["FAULTS"].split(",")):
    host, started_at = job.get_hosts("worker")[index], time.monotonic()
    degraded_hosts.append(host)
    if fault == "loss":
        job.run_on_host(host, "nft 'add rule ip faults input iifname eth1 numgen random mod 100 < 3 drop'")
    elif fault == "rate":
        run_shell(f"tc qdisc add dev fabric{host} root tbf rate 20mbit burst 32kb limit 8mb")
    job.require_condition(f"detects_{fault}", lambda fault=fault, host=host, index=index:
                          run_fault_cycle(fault, host) or job.read_events("slow_node_detected")[index:])
    event = job.read_events("slow_node_detected")[index]
    print(f"{fault=} seconds={time.monotonic() - started_at:.0f} reason={event['reason']!r}")
    job.check_value("host_and_reason", (job.get_host_of_node(event["node"]), EXPECTED_REASONS[fault] in event["reason"]), (host, True))
    job.require_condition("is_drained", lambda fault=fault, host=host: run_fault_cycle(fault, host) or host in job.list_faulty_hosts())
    print(f"{fault=} seconds_until_replacement={time.monotonic() - started_at:.0f}")
    job.wait_for_new_epoch()
job.finish_job(faulty_hosts=sorted(degraded_hosts))
