#!/bin/bash
# The batch host loses its network link but keeps the shared file system, as with Lustre on another network.
# With default settings the fault shows after 133 s. --unrecoverable-timeout 10s and one TCP keepalive probe in
# the nodes' network namespaces shorten that to 50 s. CONTROL=1 disconnects another node.
source "$(dirname "$0")/../../common/slurm_cluster.sh"
source "$(dirname "$0")/../../common/common.sh"
ISOLATE_NODES=1 NODE_SETUP_COMMAND='echo 1 > /proc/sys/net/ipv4/tcp_keepalive_probes' start_slurm_cluster 6
mpicc.openmpi -O1 -I"$common_directory" "$common_directory/segmented_model.c" -o "$model"

enter_user_directory protected
printf '%s\n' '#!/bin/bash' '#SBATCH --nodes=6 --exclusive --no-kill' \
    "respare run --ranks 2 --unrecoverable-timeout 10s --events events.jsonl -- $model" > job.sbatch
LAST_STEP=600 STEP_MICROSECONDS=100000 RESTART_STEP_COUNT=1 submit_job job.sbatch > /dev/null
wait_until 30 has_events events.jsonl epoch_saved 2
if [ -n "${CONTROL:-}" ]; then ip link set node3 nomaster; else ip link set node0 nomaster; fi
has_coordinator_ended_job() { [ -e restart.1 ] || has_events events.jsonl job_finished 2; }
wait_until 90 has_coordinator_ended_job

grep job_finished events.jsonl | cut -c 1-220 || true
echo "expected 600 history lines; got $(wc -l < history.txt)"
[ "$(wc -l < history.txt)" = 600 ]
