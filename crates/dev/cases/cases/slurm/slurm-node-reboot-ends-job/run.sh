#!/bin/bash
# A worker that is not the batch host crashes, and its slurmd returns before SlurmdTimeout.
# CONTROL=1 passes --step-per-node.
# shellcheck source-path=SCRIPTDIR disable=SC2119,SC2154,SC2016
source "$(dirname "$0")/../../common/slurm_cluster.sh"
source "$(dirname "$0")/../../common/common.sh"
start_slurm_cluster 7
mpicc.openmpi -DSTEP_COUNT=1500 -I"$common_directory" "$common_directory/result_writer.c" -o "$model"
enter_user_directory protected
options=
[ -z "${CONTROL:-}" ] || options=--step-per-node
printf '%s\n' '#!/bin/bash' '#SBATCH --nodes=7 --exclusive --no-kill' \
    "respare run --ranks 2 $options --checkpoint-interval 500ms --events events.jsonl -- $model" 'echo $? > status' > job.sbatch
job=$(submit_job job.sbatch)
wait_until 30 has_events events.jsonl epoch_saved 4 || exit 2
host=$(list_hosts events.jsonl worker | grep -vx n0 | head -n 1)
# After a power loss, the peers get no end of file.
signal_nodes STOP "$host"
kill -KILL "$(< "$cluster_directory/$host.pid")"
mv "$cluster_directory/spool-$host" "$cluster_directory/old-spool"
wait_until 30 has_events events.jsonl recovery_completed 1 || exit 2
slurmd -D -N "$host" &> /dev/null &
has_result() { [ -s status ] || has_job_ended "$job"; }
wait_until 60 has_result || true
grep -v 'saved epoch' "slurm-$job.out" | tail -n 6
actual="status $(cat status || true), $(wc -l < result.0) steps" expected="status 0, 1500 steps"
echo "expected: $expected; got: $actual"
[ "$actual" = "$expected" ]
