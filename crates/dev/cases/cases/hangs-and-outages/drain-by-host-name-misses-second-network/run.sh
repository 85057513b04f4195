#!/bin/bash
# The agents of a Slurm job use a second network, as they do by default if it is the faster one. The operator drains a worker
# by its host name, which resolves to the first network. CONTROL=1 makes the agents use the first network. Needs root.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/slurm_cluster.sh"
source "$(dirname "$0")/../../common/common.sh"
# shellcheck disable=SC2016,SC2034
NODE_SETUP_COMMAND='ip link add ib0 link eth0 type macvlan
    ip address add 10.29.0.1$(hostname | tr -d n)/24 dev ib0
    ip link set ib0 up'
ISOLATE_NODES=1 start_slurm_cluster 4 || exit 2
ip address add 10.29.0.1/24 dev bridge0
interface=ib0
[ -z "${CONTROL:-}" ] || interface=eth0
enter_user_directory launch
submit_job --nodes=4 --exclusive --no-kill --wrap "respare run --ranks 2 --parity 1 --spares 1 --interface $interface \
    --checkpoint-interval 300ms --events events.jsonl -- respare-ocean --state-size 64KiB --steps 1000000000 --output-interval 0" > /dev/null
wait_until 30 has_events events.jsonl epoch_saved 2 || { cat slurm-*.out; exit 2; }
host=$(list_hosts events.jsonl worker | head -n 1)
run_as_user respare status > /dev/null || exit 2
if message=$(run_as_user timeout 30 respare drain "$host" 2>&1); then
    grep host_identified events.jsonl | grep "\"host\":\"$host\"" | grep -q "\"node\":${message//[^0-9]/}[,}]" && exit 0
    echo "WRONG NODE drained for $host: $message"
    exit 1
fi
echo "DRAIN REFUSED the host name of a worker: $message"
exit 1
