"""Runs outage_model.c on 3 workers, 2 parity nodes and 2 spares until the case ends it, and compares it with mpiexec.

MPI_LIBRARY selects openmpi or mpich, and OUTAGE_SECONDS prolongs each outage.
"""
import json
import os
import pathlib
import subprocess
import sys
import time

from namespace_cluster import Cluster, run_reference, run_shell

COMMON_DIRECTORY = pathlib.Path(__file__).parent
EVENT_TIMEOUT_SECONDS = 200


class OutageJob(Cluster):
    def __init__(self, options, file_name="", library="openmpi"):
        build_directory, self.work_directory = sys.argv[1], pathlib.Path(sys.argv[2])
        model, self.end_path, self.file_name = self.work_directory / "model", self.work_directory / "end", file_name
        run_shell(f"mpicc.{os.environ.get('MPI_LIBRARY', library)} -O1 {COMMON_DIRECTORY}/outage_model.c -o {model}")
        super().__init__(build_directory, self.work_directory / "job", 7, ["--ranks", 3, *options], [model, self.end_path, file_name])

    def add_mpi_network(self):
        """The agents use eth0, and MPI uses eth1, whose switch port is fabricHOST."""
        self.environment |= {"OMPI_MCA_btl_tcp_if_include": "eth1", "UCX_NET_DEVICES": "eth1", "UCX_TLS": "tcp,self"}
        run_shell("ip link add bridge1 type bridge; ip link set bridge1 up")
        for host, holder in self.holders.items():
            run_shell(f"ip link add fabric{host} type veth peer name eth1 netns {holder.pid}; ip link set fabric{host} master bridge1 up")
            self.run_on_host(host, f"ip address add 10.78.0.{host + 1}/24 dev eth1; ip link set eth1 addrgenmode none up")

    def configure_switch_ports(self, prefix, setting):
        run_shell("ip -batch -", input="".join(f"link set {prefix}{host} {setting}\n" for host in self.holders), text=True)

    def check_value(self, name, actual, expected):
        if actual != expected:
            print(*self.read_events()[-30:], sep="\n")
            sys.exit(f"WRONG: expected {name}={expected!r}, got {actual!r}; result={self.get_job_result()!r}")

    def require_condition(self, name, predicate):
        self.check_value(name, self.wait_until(predicate, EVENT_TIMEOUT_SECONDS), True)

    def wait_for_event(self, name, count=1):
        self.require_condition(f"has_{count}_{name}", lambda: len(self.read_events(name)) >= count)
        return self.read_events(name)[count - 1]

    def wait_for_new_epoch(self):
        self.wait_for_event("epoch_saved", len(self.read_events("epoch_saved")) + 1)

    def wait_for_steps(self, step_count=20):
        def count_steps():
            return sum(agent.stderr_path.read_text().count("step\n") for agent in self.all_agents)

        expected_count = count_steps() + step_count
        self.require_condition("ranks_compute", lambda: count_steps() >= expected_count)

    def start_job(self, epoch_count=3):
        self.start_agents()
        self.wait_for_event("epoch_saved", epoch_count)
        self.require_condition("has_2_spares", lambda: len(self.get_hosts("spare")) == 2)
        if os.environ.get("CONTROL") == "1":
            self.finish_job()

    def run_command(self, *arguments):
        return subprocess.check_output([self.respare, *arguments, "--seeds", self.seeds, "--secret-file", self.secret_path], text=True)

    def wait_for_outage(self, cause):
        """Waits until the job reports `cause`, and returns that part of its status."""
        def read_wait():
            time.sleep(0.2)
            waits.append(json.loads(self.run_command("status", "--json"))["waiting"] or {})
            return waits[-1]

        waits = []
        self.require_condition(f"waits_for_{cause}", lambda: read_wait().get("cause") == cause)
        time.sleep(float(os.environ.get("OUTAGE_SECONDS", "0")))
        return waits[-1]

    def list_faulty_hosts(self):
        """Omits the nodes that were killed, or silent, as an overloaded test host can make them."""
        events = [event for event in self.read_events("node_fenced") if not event["reason"].startswith(("its agent exited", "silent", "broken link"))]
        return sorted({self.get_host_of_node(event["node"]) for event in events})

    def finish_job(self, faulty_hosts=()):
        self.end_path.touch()
        self.wait_for_event("job_finished")
        self.check_value("result", self.get_job_result(), "succeeded: ")
        self.check_value("faulty_hosts", self.list_faulty_hosts(), list(faulty_hosts))
        self.require_condition("has_stdout", self.read_stdout_lines)
        lines, reference_path = self.read_stdout_lines(), self.work_directory / "reference"
        run_shell(f"mpicc.openmpi -O1 {COMMON_DIRECTORY}/outage_model.c -o {reference_path}-model")
        self.check_value("stdout", lines, run_reference([f"{reference_path}-model", self.end_path, reference_path, lines[0].split()[0]], 3))
        if self.file_name:
            self.check_value("file", (self.launch_directory / self.file_name).read_text(), reference_path.read_text())
        print(f"RIGHT: stdout={lines} recovery_count={len(self.read_events('recovery_started'))}")
        sys.exit(0)


class FileSystemOutageJob(OutageJob):
    """Its launch directory is a mount of fault_file_system.c."""

    def __init__(self, options, file_name=""):
        program, launch_directory = f"{sys.argv[2]}/fault_file_system", f"{sys.argv[2]}/job/launch"
        run_shell(f"cc -O1 -D_GNU_SOURCE {COMMON_DIRECTORY}/fault_file_system.c -o {program} $(pkg-config --cflags --libs fuse3)")
        os.makedirs(launch_directory)
        server = subprocess.Popen([program, launch_directory, launch_directory], env={"FAULT_TRIGGERS": sys.argv[2]})
        while not os.path.ismount(launch_directory):
            if server.poll() is not None:
                print(f"INVALID CASE: cannot mount {launch_directory}")
                sys.exit(2)
            time.sleep(0.05)
        super().__init__(["--checkpoint-interval", "500ms", *options], file_name)

    def start_fault(self, kind, host=None, pattern="."):
        """Returns the path whose removal ends the fault. Without `host`, all hosts have it."""
        path = self.work_directory / f"{kind}-{'all' if host is None else self.agents[host].pid}"
        new_path = path.with_suffix(".new")
        new_path.write_text(pattern)
        new_path.rename(path)
        return path
