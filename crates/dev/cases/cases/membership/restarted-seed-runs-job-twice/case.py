"""The hosts share no file system. The first seed and two idle spares are partitioned from the job, and the seed's agent restarts."""
import os
import signal
import sys

import namespace_cluster

namespace_cluster.AGENT_PORT = 20000
build_directory, work_directory = sys.argv[1:]
cluster = namespace_cluster.Cluster(
    build_directory, f"{work_directory}/job", 6,
    ["--ranks", 2, "--parity", 1, "--spares", 3, "--checkpoint-interval", "500ms", "--unrecoverable-timeout", "30s"],
    [f"{work_directory}/model"], seed_count=2)
for host in cluster.holders:
    cluster.run_on_host(host, f"mount -t tmpfs tmpfs {cluster.launch_directory}")
cluster.start_agents()
assert cluster.wait_until(lambda: len(cluster.read_events("epoch_saved")) >= 2, 20), "no second epoch within 20 s"
spare_hosts = [host for host in cluster.get_hosts("spare") if host > 1][-2:]
partitioned_hosts = [0, *spare_hosts]
other_hosts = [host for host in cluster.holders if host not in partitioned_hosts]
cluster.kill_hosts(spare_hosts)
assert cluster.wait_until(lambda: len(cluster.read_events("node_fenced")) >= 2, 10), "the spares were not fenced within 10 s"
restarted_hosts = spare_hosts if os.environ.get("CONTROL") == "1" else partitioned_hosts
if 0 in restarted_hosts:
    cluster.signal_host(0, signal.SIGKILL)
for host in cluster.holders:
    cluster.add_input_rule(host, other_hosts if host in partitioned_hosts else partitioned_hosts)
for host in restarted_hosts:
    cluster.agents[host].wait(10)
    cluster.start_agent(host)
cluster.wait_until(cluster.have_agents_exited, 50)
job_ids = {event["job"] for event in cluster.read_events("job_identified")}
timeline = [event["event"] + (f":{event['status']}" if "status" in event else "")
            for event in cluster.read_events("job_started", "job_finished")]
result_count = sum(path.read_text().count("final value") for path in cluster.directory.glob("agent-*.stdout"))
print(f"expected one job_started and result_count=1; got timeline={timeline} job_count={len(job_ids)} "
      f"result_count={result_count} statuses={[agent.poll() for agent in cluster.agents.values()]}")
sys.exit(0 if (timeline.count("job_started"), result_count) == (1, 1) else 1)
