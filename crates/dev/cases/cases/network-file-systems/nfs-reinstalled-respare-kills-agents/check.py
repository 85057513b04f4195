import pathlib
import signal
import sys

from nfs_site import (
    EXPORT_DIRECTORY,
    IS_CONTROL,
    MOUNT_DIRECTORY,
    SiteJob,
    create_hosts,
    create_launch_directory,
    run_script,
    wait_until,
)

OPTIONS = "--ranks 1 --parity 1 --spares 1 --failure-timeout 15s --checkpoint-interval 1s"
login_host, *hosts = create_hosts(4)
create_launch_directory("launch")
run_script(f"install -d -m 777 {EXPORT_DIRECTORY}/bin")
install_command = f"install -t {MOUNT_DIRECTORY}/bin /run/binaries/respare"
login_host.run_as_root(install_command)
wrapper = ["sh", "-c", f'shift; exec {MOUNT_DIRECTORY}/bin/respare "$@"', "sh"]
job = SiteJob(
    hosts,
    "launch",
    f"{OPTIONS} --unrecoverable-timeout 60s -- ./model /run/release",
    wrappers={host.address: wrapper for host in hosts},
)
job.wait_for_event("epoch_saved")
if not IS_CONTROL:
    login_host.run_as_root(install_command)
worker = job.find_host(0)
job.signal_host(worker, signal.SIGKILL)
survivors = [job.agents[host.address] for host in hosts if host is not worker]


def has_lost_survivor():
    return any(agent.poll() is not None for agent in survivors)


assert wait_until(lambda: job.read_events("recovery_completed") or has_lost_survivor(), 90, 0.1)
pathlib.Path("/run/release").touch()
job.wait_for_exit(0 if has_lost_survivor() else 60)
statuses = [agent.poll() for agent in survivors]
print(f"statuses of the other agents: {statuses}")
if statuses != [0, 0]:
    print(job.read_stream("stderr")[-1500:])
    sys.exit("THE INSTALLATION HAS KILLED AN AGENT" if -signal.SIGBUS in statuses else 1)
