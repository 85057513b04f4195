#!/bin/bash
# The batch host crashes, and the program ends before slurmctld sets that node DOWN (SlurmdTimeout=20; default 300).
# CONTROL=1 sets it DOWN at once. VARIANT=unrecoverable crashes 4 of 6 nodes, and sets them DOWN at once.
source "$(dirname "$0")/../../common/slurm_cluster.sh"
source "$(dirname "$0")/../../common/common.sh"
start_slurm_cluster 6 SlurmdTimeout=20
mpicc.openmpi -O1 -I"$common_directory" "$common_directory/segmented_model.c" -o "$model"

enter_user_directory protected
printf '%s\n' '#!/bin/bash' '#SBATCH --nodes=6 --exclusive --no-kill --time=60:00:00' \
    "respare run --ranks 2 --events events.jsonl -- $model" > job.sbatch
close_gate 300
job=$(LAST_STEP=400 submit_job job.sbatch)
wait_until 30 has_events events.jsonl epoch_saved 1
crashed_nodes=n0
[ "${VARIANT:-}" != unrecoverable ] || crashed_nodes=n0,n1,n2,n3
signal_nodes KILL ${crashed_nodes//,/ }
[ -z "${CONTROL:-}${VARIANT:-}" ] || scontrol update NodeName=$crashed_nodes State=DOWN Reason=crashed

open_gates
have_agents_exited() { ! ps -eo args | grep -q 'respare agen[t]'; }
is_batch_host_down() { sinfo -h -n n0 -o %t | grep -q down; }
is_job_released() { [ "$(get_job_state "$job")" != RUNNING ]; }
wait_until 30 have_agents_exited
wait_until 60 is_batch_host_down
wait_until 15 is_job_released || true
grep job_finished events.jsonl || true
echo "expected a cancelled job; got $(squeue -h -t all -j "$job" -o '%T on %D nodes with %L left'), and no agent is alive"
is_job_released
