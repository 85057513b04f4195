#!/bin/bash
# All nodes of the first Slurm job are drained into a joined job, and then the first job is cancelled.
# CONTROL=1 does not cancel it.
source "$(dirname "$0")/../../common/slurm_cluster.sh"
source "$(dirname "$0")/../../common/common.sh"
ISOLATE_NODES=1 start_slurm_cluster 6 KillWait=5
mpicc.openmpi -O1 -I"$common_directory" "$common_directory/campaign_model.c" -o "$model"

enter_user_directory protected
printf '%s\n' '#!/bin/bash' '#SBATCH --nodes=3 --exclusive --no-kill --time=10' \
    "respare run --ranks 2 --ranks-per-node 1 --parity 1 --spares 0 --events events.jsonl \"\$@\" -- $model 0" > job.sbatch
close_gate 20
first_job=$(submit_job job.sbatch)
wait_until 30 has_events events.jsonl epoch_saved 1
joined_job=$(submit_job job.sbatch --join)
wait_until 30 has_events events.jsonl host_identified 6
mapfile -t hosts < <(scontrol show hostnames "$(squeue -h -j "$first_job" -o %N)")
run_as_user respare drain "${hosts[@]}"
wait_until 30 grep -q 'only on nodes that have joined' "slurm-$first_job.out"
[ -n "${CONTROL:-}" ] || { run_as_user scancel "$first_job"; wait_until 30 has_job_ended "$first_job"; }

open_gates
wait_until 60 has_job_ended "$joined_job"
actual="$(cat sums.txt | wc -l) $(get_job_state "$joined_job")"
echo "expected 60 steps and a COMPLETED joined job; got $actual"
[ "$actual" = "60 COMPLETED" ]
