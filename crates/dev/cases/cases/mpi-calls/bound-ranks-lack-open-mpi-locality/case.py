import itertools
import json

from compile_and_compare import *
from faults import kill_process_groups
from gates import Gates


def read_topology(cpu, name):
    return pathlib.Path(f"/sys/devices/system/cpu/cpu{cpu}/topology/{name}").read_text()


def select_cpus():
    """Returns two cores of one socket if the case has them, or else one CPU."""
    cpus = sorted(os.sched_getaffinity(0))
    for pair in itertools.combinations(cpus, 2):
        sockets, cores = ({read_topology(cpu, name) for cpu in pair} for name in ["core_siblings_list", "thread_siblings_list"])
        if (len(sockets), len(cores)) == (1, 2):
            return pair
    return cpus[:1]


def check_groups(mpi, first_port):
    model, directory, cpus = compile_source(mpi=mpi), create_directory(mpi), select_cpus()
    gates, event_path = Gates(directory, [1]), work_directory / f"{mpi}.jsonl"

    def start_agent(index, binding):
        command = ["taskset", "-c", ",".join(map(str, cpus)), respare, "agent", "--ranks", 4, "--ranks-per-node", 2,
                   "--parity", 1, "--spares", 0, "--failure-timeout", "3s", "--checkpoint-interval", "200ms", "--bind", binding,
                   "--listen", f"127.0.0.1:{first_port + index}", "--seeds", f"127.0.0.1:{first_port},127.0.0.1:{first_port + 1}",
                   "--events", event_path, "--secret-file", secret_path, "--", model]
        return Run(command, directory, 100, log_prefix=f"{directory}-{index}", environment=gates.variables, start_new_session=True)

    def read_events(name):
        lines = event_path.read_text().split("\n")[:-1] if event_path.exists() else []
        return [event for event in map(json.loads, lines) if event["event"] == name]

    def wait_for_event(name, count=1):
        require_precondition(agents[0].wait_until(lambda: len(read_events(name)) >= count), f"no {name}: {agents[0].get_stderr_tail()}")

    agents = [start_agent(index, "cores" if len(cpus) == 2 else "numa") for index in range(3)]
    wait_for_event("epoch_saved")
    agents.append(start_agent(3, "none"))
    wait_for_event("node_started", 4)
    wait_for_event("epoch_saved", len(read_events("epoch_saved")) + 1)
    workers = {event["node"] for event in read_events("role_assigned") if event["role"] == "worker"}
    pids = {event["pid"] for event in read_events("node_started") if event["node"] in workers}
    victim = next(agent for agent in agents[1:] if agent.process.pid in pids)
    kill_process_groups([victim.process.pid])
    gates.open_gates()
    compare_values(f"{mpi}: statuses", [0] * 3, [agent.wait_for_exit() for agent in agents if agent is not victim])
    sizes = [path.read_text() for path in sorted(directory.rglob("groups-*"))]
    compare_values(f"{mpi}: sizes of the groups by socket and by core", [f"2 {2 // len(cpus)}"] * 8, sizes)


secret_path = work_directory / "secret"
secret_path.touch(0o600)
secret_path.write_text(os.urandom(32).hex())
for index, mpi in enumerate(select_variants("openmpi openmpi5")):
    check_groups(mpi, 22001 + 10 * index)
exit_with_result()
