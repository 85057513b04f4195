#!/bin/bash
# A one-node job's model handles SIGRTMIN, which scancel sends. CONTROL=1 uses srun. Needs root.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/slurm_cluster.sh"
source "$(dirname "$0")/../../common/common.sh"
mpicc.mpich -O1 -I"$common_directory" "$common_directory/segmented_model.c" -o "$model" || exit 2
start_slurm_cluster 3 || exit 2
launcher="respare run --ranks 2 --parity 1 --spares 0 --checkpoint-interval 300ms --"
[ -z "${CONTROL:-}" ] || launcher="srun --mpi=pmi2 --nodes=1 --ntasks=2"
for node_count in 1 3; do
    enter_user_directory "launch-$node_count"
    close_gate 200
    job=$(submit_job --nodes=$node_count --exclusive --no-kill --wrap "LAST_STEP=700 STOP_SIGNAL_NUMBER=34 $launcher $model")
    wait_until 30 grep -qs '^60 ' history.txt || exit 2
    scancel --signal=34 "$job"
    open_gates
    wait_until 45 has_job_ended "$job" || exit 2
    grep -q 'after 1 signals' "slurm-$job.out" && continue
    echo "SIGNAL NOT DELIVERED on $node_count nodes: $(tail -n 1 "slurm-$job.out")"
    failure_count=$((failure_count + 1))
done
[ "$failure_count" = 0 ]
