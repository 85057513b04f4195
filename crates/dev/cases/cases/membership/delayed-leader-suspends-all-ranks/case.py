import collections
import pathlib
import select
import socket
import sys
import threading
import time

from namespace_cluster import Cluster, run_shell
from verdict import compare_values, exit_with_result, is_control, require_precondition

ETH_P_ALL, SOL_PACKET, PACKET_VNET_HDR, SO_RCVBUFFORCE = 3, 263, 15, 33
RANK_COUNT, FAILURE_TIMEOUT_SECONDS, OBSERVATION_SECONDS = 4, 4, 24
ROUND_TRIP_SECONDS = 0 if is_control else FAILURE_TIMEOUT_SECONDS / 2
build_directory, work_directory = sys.argv[1], pathlib.Path(sys.argv[2])
options = ["--ranks", RANK_COUNT, "--parity", 1, "--spares", 1, "--checkpoint-interval", "1h",
           "--failure-timeout", f"{FAILURE_TIMEOUT_SECONDS}s"]
cluster = Cluster(build_directory, work_directory / "job", 6, options, [work_directory / "model", work_directory / "end"])
delay_seconds = 0


def open_packet_socket(interface):
    packet_socket = socket.socket(socket.AF_PACKET, socket.SOCK_RAW, 0)
    packet_socket.setsockopt(SOL_PACKET, PACKET_VNET_HDR, 1)
    packet_socket.setsockopt(socket.SOL_SOCKET, SO_RCVBUFFORCE, 32 << 20)
    packet_socket.bind((interface, ETH_P_ALL))
    return packet_socket


def forward_frames(source, target):
    """Forwards each frame after `delay_seconds`, in order."""
    queue = collections.deque()
    while True:
        if select.select([source], [], [], max(0, queue[0][0] - time.monotonic()) if queue else None)[0]:
            frame, address = source.recvfrom(1 << 17)
            if address[2] != socket.PACKET_OUTGOING:
                queue.append((time.monotonic() + delay_seconds, frame))
        while queue and queue[0][0] <= time.monotonic():
            target.send(queue.popleft()[1])


def count_steps():
    return sum(agent.stderr_path.read_text().count("step\n") for agent in cluster.all_agents) // RANK_COUNT


cluster.start_agents()
require_precondition(cluster.wait_until(lambda: cluster.read_events("epoch_saved") and cluster.get_hosts("spare"), 60), "no epoch or no spare")
leader = cluster.get_leader_host()
run_shell("ip link add relay0 type veth peer name relay1; ip link set relay0 arp off up; ip link set relay1 master bridge0 up;"
          f"ip link set port{leader} nomaster arp off")
sockets = [open_packet_socket(name) for name in (f"port{leader}", "relay0")]
for pair in (sockets, sockets[::-1]):
    threading.Thread(target=forward_frames, args=pair, daemon=True).start()
# The delay grows in small increments, so that no node sees a gap between two messages.
for index in range(1, 11):
    time.sleep(0.5)
    delay_seconds = ROUND_TRIP_SECONDS / 2 * index / 10
# All leases that were granted before the delay expire meanwhile.
time.sleep(2 * FAILURE_TIMEOUT_SECONDS)
first_step_count = count_steps()
require_precondition(first_step_count > 0, "no steps")
has_progress = cluster.wait_until(lambda: count_steps() >= first_step_count + 3, OBSERVATION_SECONDS)
require_precondition(cluster.get_job_result() is None, f"the job has ended: {cluster.get_job_result()}")
print(f"step_count={count_steps() - first_step_count} fence_count={len(cluster.read_events('node_fenced'))} "
      f"election_count={len(cluster.read_events('coordinator_elected'))}")
compare_values("the ranks make progress beside a delayed leader", True, has_progress)
exit_with_result()
