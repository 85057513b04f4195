"""Runs `respare agent` processes on emulated hosts, each with its own network, UTS, IPC and mount namespace.

The caller must be pid 1 of private PID, mount and network namespaces (see UNSHARE_COMMAND), so its exit ends every process.
"""
import json
import os
import pathlib
import subprocess
import time

import verdict  # noqa: F401
from faults import kill_process_groups
from gates import Gates

UNSHARE_COMMAND = ["unshare", "--pid", "--mount", "--net", "--ipc", "--fork", "--kill-child", "--mount-proc"]
AGENT_PORT = 21000


def run_shell(command, **options):
    return subprocess.run(command, shell=True, check=True, **options)


class Cluster:
    def __init__(self, build_directory, directory, host_count, options, command, environment=None, seed_count=3, gate_steps=()):
        assert os.getpid() == 1, "the caller must be pid 1 of a private PID namespace"
        self.respare, self.directory = f"{build_directory}/respare", pathlib.Path(directory)
        self.launch_directory, self.event_path = self.directory / "launch", self.directory / "events.jsonl"
        self.launch_directory.mkdir(parents=True, exist_ok=True)
        self.options, self.command = list(map(str, options)), list(map(str, command))
        self.gates = Gates(self.launch_directory, gate_steps)
        self.environment = {**os.environ, "OMPI_MCA_mpi_yield_when_idle": "1", **(environment or {}), **self.gates.variables}
        self.seeds = ",".join(f"{self.get_address(host)}:{AGENT_PORT}" for host in range(min(seed_count, host_count)))
        self.secret_path = self.directory / "secret"
        self.secret_path.write_text(os.urandom(24).hex())
        self.secret_path.chmod(0o600)
        self.holders, self.agents, self.all_agents, self.events, self.event_offset = {}, {}, [], [], 0
        run_shell("mount -t tmpfs tmpfs /dev/shm; ip link set lo up; ip link add bridge0 address 02:00:00:00:00:01 type bridge; "
                  "ip address add 10.77.0.254/24 dev bridge0; ip link set bridge0 up")
        for host in range(host_count):
            self.create_host(host)

    def get_address(self, host):
        return f"10.77.0.{host + 1}"

    def create_host(self, host):
        holder = subprocess.Popen(
            ["unshare", "--net", "--uts", "--ipc", "--mount", "sh", "-c",
             f"hostname host{host}; mount -t tmpfs tmpfs /dev/shm; mount -t sysfs sysfs /sys; echo; exec sleep 3600"],
            stdout=subprocess.PIPE)
        holder.stdout.readline()
        self.holders[host] = holder
        run_shell(f"ip link add port{host} type veth peer name eth0 netns {holder.pid}; ip link set port{host} master bridge0 up")
        self.run_on_host(host, f"ip link set lo up; ip address add {self.get_address(host)}/24 dev eth0; "
                               "ip link set eth0 addrgenmode none; ip link set eth0 up; "
                               "nft 'add table ip faults; add chain ip faults input { type filter hook input priority 0; }'")

    def get_host_prefix(self, host):
        return ["nsenter", "--target", str(self.holders[host].pid), "--net", "--uts", "--ipc", "--mount"]

    def run_on_host(self, host, command):
        return subprocess.run([*self.get_host_prefix(host), "sh", "-ec", command], check=True, stdout=subprocess.PIPE, text=True).stdout

    def start_agent(self, host, discovery_options=None, launch_directory=None):
        name = f"agent-{host}-{len(self.all_agents)}"
        agent = subprocess.Popen(
            [*self.get_host_prefix(host), "env", "--chdir", launch_directory or self.launch_directory, self.respare, "agent",
             *(discovery_options or ["--seeds", self.seeds]), "--secret-file", self.secret_path, "--bind", "none",
             "--transfer-threads", "1", "--events", self.event_path, *self.options, "--", *self.command],
            env=self.environment, stdin=subprocess.DEVNULL, start_new_session=True,
            stdout=(self.directory / f"{name}.stdout").open("wb"), stderr=(self.directory / f"{name}.stderr").open("wb"))
        agent.host, agent.stderr_path = host, self.directory / f"{name}.stderr"
        self.agents[host] = agent
        self.all_agents.append(agent)
        return agent

    def start_agents(self):
        for host in self.holders:
            self.start_agent(host)

    def signal_host(self, host, signal_number):
        """Signals the agent of `host` and its ranks."""
        if self.agents[host].poll() is None:
            os.killpg(self.agents[host].pid, signal_number)

    def kill_hosts(self, hosts):
        kill_process_groups([self.agents[host].pid for host in hosts if self.agents[host].poll() is None])

    def open_gates(self):
        self.gates.open_gates()

    def add_input_rule(self, host, source_hosts, action="drop"):
        addresses = ", ".join(map(self.get_address, source_hosts))
        self.run_on_host(host, f"nft 'add rule ip faults input ip saddr {{ {addresses} }} {action}'")

    def clear_input_rules(self, host):
        self.run_on_host(host, "nft flush chain ip faults input")

    def read_events(self, *names):
        if self.event_path.exists():
            with self.event_path.open("rb") as file:
                file.seek(self.event_offset)
                data = file.read()
            data = data[:data.rfind(b"\n") + 1]
            self.event_offset += len(data)
            self.events += map(json.loads, data.splitlines())
        return [event for event in self.events if not names or event["event"] in names]

    def get_host_of_node(self, node):
        pids = [event["pid"] for event in self.read_events("node_started") if event["node"] == node]
        return next((agent.host for agent in self.all_agents if agent.pid in pids[-1:]), None)

    def get_assignments(self):
        """Maps each host of a member to its latest role_assigned event."""
        assignments = {}
        for event in sorted(self.read_events("role_assigned", "node_fenced"), key=lambda event: event["sequence"]):
            assignments[event["node"]] = event
        return {self.get_host_of_node(node): event for node, event in assignments.items() if "role" in event}

    def get_hosts(self, role):
        """Returns the hosts with `role`; workers are in rank order."""
        assignments = self.get_assignments()
        return sorted((host for host, event in assignments.items() if event["role"] == role and host is not None),
                      key=lambda host: (assignments[host]["ranks"], host))

    def get_leader_host(self):
        return self.get_host_of_node(self.read_events("coordinator_elected")[-1]["node"])

    def have_agents_exited(self):
        return all(agent.poll() is not None for agent in self.all_agents)

    def wait_until(self, predicate, timeout):
        """Returns False if all agents exit or `timeout` seconds pass before `predicate` holds."""
        deadline = time.monotonic() + timeout
        while time.monotonic() < deadline and not self.have_agents_exited():
            if predicate():
                return True
            time.sleep(0.005)
        return bool(predicate())

    def get_job_result(self):
        return next((f"{event['status']}: {event['message']}" for event in self.read_events("job_finished")), None)

    def read_stdout_lines(self):
        """Returns the distinct stdout lines of all agents, sorted."""
        return sorted({line for path in self.directory.glob("agent-*.stdout") for line in path.read_text().splitlines()})


def run_reference(command, rank_count):
    """Returns the sorted stdout lines of `command`, an Open MPI program, under mpiexec without step delays."""
    return sorted(subprocess.run(
        ["mpiexec.openmpi", "--allow-run-as-root", "--oversubscribe", "--bind-to", "none", "--mca", "orte_tmpdir_base", "/dev/shm",
         "-n", str(rank_count), *command],
        env={**os.environ, "STEP_MICROSECONDS": "0", "OMPI_MCA_mpi_yield_when_idle": "1"},
        stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, text=True, check=True, timeout=200).stdout.splitlines())
