"""Runs agents in network namespaces on one bridge. Use it only inside `unshare --pid --mount --net --ipc --fork`."""
import json
import os
import pathlib
import signal
import subprocess
import time


def run_command(text, **options):
    subprocess.run(["sh", "-ec", text], check=True, **options)


class BridgedAgents:
    """Host i has the namespace `dataplane{i}`, the address 10.99.0.i and the bridge port `port{i}`, from i = 1."""

    def __init__(self, build_directory, launch_directory, host_count, options, command):
        assert os.getpid() == 1, "this process must be the first of a new pid namespace"
        self.launch_directory = pathlib.Path(launch_directory)
        self.launch_directory.mkdir(parents=True)
        run_command("mount -t tmpfs tmpfs /run; mount -t tmpfs tmpfs /dev/shm; ip link add bridge0 mtu 9000 up type bridge\n"
                    "(umask 077; head -c 32 /dev/urandom | base64 > secret); touch events.jsonl", cwd=launch_directory)
        for host in range(1, host_count + 1):
            run_command(f"ip netns add dataplane{host}\n"
                        f"ip link add port{host} mtu 9000 type veth peer name eth0 mtu 9000 netns dataplane{host}\n"
                        f"ip link set port{host} master bridge0 up; ip -n dataplane{host} link set lo up\n"
                        f"ip -n dataplane{host} address add 10.99.0.{host}/24 dev eth0\n"
                        f"ip -n dataplane{host} link set eth0 gso_max_segs 1 up")
        self.stderr_path = pathlib.Path(f"{launch_directory}.stderr")
        self.processes = [subprocess.Popen(
            ["ip", "netns", "exec", f"dataplane{host}", f"{build_directory}/respare", "agent", "--bind", "none",
             "--seeds", "10.99.0.1:22000,10.99.0.2:22000,10.99.0.3:22000", "--secret-file", "secret",
             "--events", "events.jsonl", "--transfer-threads", "1", *map(str, options), "--", *map(str, command)],
            cwd=launch_directory, stdin=subprocess.DEVNULL, stdout=subprocess.DEVNULL,
            stderr=self.stderr_path.open("ab"), start_new_session=True) for host in range(1, host_count + 1)]

    def read_events(self, name):
        lines = (self.launch_directory / "events.jsonl").read_text().split("\n")[:-1]
        return [event for event in map(json.loads, lines) if event["event"] == name]

    def wait_for_events(self, name, count, timeout):
        """Returns False if the job finishes or `timeout` seconds pass before `count` events `name` exist."""
        deadline = time.monotonic() + timeout
        while len(self.read_events(name)) < count:
            if time.monotonic() > deadline or self.read_events("job_finished"):
                return len(self.read_events(name)) >= count
            time.sleep(0.05)
        return True

    def list_nodes(self, role):
        """Returns the `node_started` events of the nodes with `role`, by node number, each with its `host`."""
        roles = {event["node"]: event["role"] for event in self.read_events("role_assigned")}
        events = [event for event in self.read_events("node_started") if roles.get(event["node"]) == role]
        return [{**event, "host": int(event["address"].split(":")[0].split(".")[-1])}
                for event in sorted(events, key=lambda event: event["node"])]

    def kill_node(self, node):
        os.killpg(node["pid"], signal.SIGKILL)

    def describe_job(self):
        outcomes = [(event["status"], event["message"]) for event in self.read_events("job_finished")[:1]]
        fences = [(event["node"], event["reason"]) for event in self.read_events("node_fenced")]
        return (f"outcome={outcomes or 'still running'} fenced_nodes={fences} "
                f"saved_epoch_count={len(self.read_events('epoch_saved'))} "
                f"aborted_epoch_count={len(self.read_events('epoch_aborted'))} "
                f"idle_spare_count={len(self.list_nodes('spare'))}")

    def has_succeeded(self):
        return any(event["status"] == "succeeded" for event in self.read_events("job_finished"))
