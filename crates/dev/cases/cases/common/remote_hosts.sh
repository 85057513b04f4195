# Emulates hosts with stand-ins for ssh, pbs_tmrsh and qstat. A run.sh sources this file before common.sh. It needs root.
# The script is executed again in new namespaces, so every process ends with it.
if [ -z "${IS_IN_HOST_NAMESPACES:-}" ]; then
    IS_IN_HOST_NAMESPACES=1 exec timeout --signal=KILL 200 \
        unshare --pid --net --uts --ipc --fork --mount-proc --kill-child bash -c 'bash "$@"; exit $?' bash "$0" "$@"
fi
source "$(dirname "${BASH_SOURCE[0]}")/expectations.sh"

# start_hosts HOST_COUNT: the hosts are n0, n1 and so on. Each has its own address, host name, processes and /dev/shm.
start_hosts() {
    local index
    host_directory=$work_directory/hosts
    mkdir -p "$host_directory/bin"
    export PATH=$host_directory/bin:$build_directory:$PATH OMPI_MCA_mpi_yield_when_idle=1
    mount -t tmpfs tmpfs /run
    ip link set lo up
    ip link add bridge0 address 02:00:00:00:00:01 up type bridge
    ip address add 10.27.0.1/24 dev bridge0
    echo "127.0.0.1 localhost" > "$host_directory/names"
    for ((index = 0; index < $1; index++)); do
        echo "10.27.0.$((index + 10)) n$index" >> "$host_directory/names"
        ip netns add "n$index"
        ip link add "n$index" up master bridge0 type veth peer name eth0 netns "n$index"
        ip -n "n$index" -batch - <<< "address add 10.27.0.$((index + 10))/24 dev eth0"$'\nlink set eth0 up\nlink set lo up'
    done
    mount --bind "$host_directory/names" /etc/hosts
    # No name server is asked for an unknown host.
    echo "hosts: files" > "$host_directory/nsswitch.conf"
    mount --bind "$host_directory/nsswitch.conf" /etc/nsswitch.conf
    write_stand_ins
}

# write_command NAME: stdin has the script.
write_command() { { echo '#!/bin/bash'; cat; } | install /dev/stdin "$host_directory/bin/$1"; }

# As with the real commands, the remote process gets no variable, directory, umask or stdin, and outlives the command.
# pbs_tmrsh uses no shell, discards its task's output, and like ssh never returns if the host loses power.
write_stand_ins() {
    write_command on-host <<'SCRIPT'
exec nsenter --net="/run/netns/$1" unshare --uts --ipc --mount \
    sh -ec 'hostname "$0"; mount -t tmpfs tmpfs /dev/shm; exec "$@"' "$@"
SCRIPT
    write_command pbs_tmrsh <<SCRIPT
[ ! -e "$host_directory/refusing-\$1" ] || { echo "\$1 refuses the connection" >&2; exit 255; }
cd / && umask 077
[ -e "$host_directory/down-\$1" ] ||
    setsid --fork --wait env -i PATH=/usr/sbin:/usr/bin "$host_directory/bin/on-host" "\$@" < /dev/null &> /dev/null
status=\$?
[ ! -e "$host_directory/down-\$1" ] || exec sleep infinity
exit \$status
SCRIPT
    write_command ssh <<'SCRIPT'
while [ "$1" = -o ]; do shift 2; done
echo "Welcome to $1"
exec pbs_tmrsh "$1" sh -c "${*:2}"
SCRIPT
    write_command qstat <<< "cat '$host_directory/job-attributes'"
}

# enter_pbs_job HOST_COUNT ATTRIBUTE_LINE...: the job has 2 slots on each of the first hosts, and starts now.
enter_pbs_job() {
    export PBS_JOBID=7.server PBS_ENVIRONMENT=PBS_BATCH PBS_NODEFILE=$host_directory/nodes PBS_O_WORKDIR=$PWD
    seq -f n%g 0 $(($1 - 1)) | sed p > "$PBS_NODEFILE"
    { echo "Job Id: $PBS_JOBID"; printf '    %s\n' "stime = $(LC_ALL=C date -u +%c)" "${@:2}"; } > "$host_directory/job-attributes"
}

# power_off HOST: no peer gets a reset.
power_off() {
    local pids
    touch "$host_directory/down-$1"
    ip link set "$1" down
    while pids=$(ip netns pids "$1") && [ -n "$pids" ]; do
        # shellcheck disable=SC2086
        kill_together $pids
    done
}

# has_no_process HOST...
has_no_process() { for host; do [ -z "$(ip netns pids "$host")" ] || return 1; done; }

# find_worker_host EVENT_LOG: prints the host of a worker other than n0.
find_worker_host() {
    python3 -c '
import json, sys
events = [json.loads(line) for line in open(sys.argv[1]) if line.endswith("\n")]
hosts = {event["node"]: event["host"] for event in events if event["event"] == "host_identified"}
print(max(hosts[event["node"]] for event in events if event["event"] == "rank_started"))' "$1"
}
