#!/bin/bash
# An ensemble runs as a job array of two tasks. The batch host of the last task crashes, and its program ends first.
# CONTROL=1 exchanges the roles, so the affected task's SLURM_JOB_ID differs from SLURM_ARRAY_JOB_ID.
source "$(dirname "$0")/../../common/slurm_cluster.sh"
source "$(dirname "$0")/../../common/common.sh"
start_slurm_cluster 12
mpicc.openmpi -O1 -I"$common_directory" "$common_directory/segmented_model.c" -o "$model"
faulty_task=1 healthy_task=0
[ -z "${CONTROL:-}" ] || faulty_task=0 healthy_task=1

enter_user_directory ensemble
cat > job.sbatch <<SCRIPT
#!/bin/bash
#SBATCH --array=0-1 --nodes=6 --exclusive --no-kill
mkdir member-\$SLURM_ARRAY_TASK_ID && cd member-\$SLURM_ARRAY_TASK_ID
export LAST_STEP=\$((SLURM_ARRAY_TASK_ID == $faulty_task ? 400 : 1500))
respare run --ranks 2 --events events.jsonl -- $model
SCRIPT
close_gate 200
array_job=$(submit_job job.sbatch)
wait_until 30 has_events member-$faulty_task/events.jsonl epoch_saved 1
batch_host=$(squeue -h -j "${array_job}_$faulty_task" -o %B)
signal_nodes KILL "$batch_host"
scontrol update NodeName="$batch_host" State=DOWN Reason=crashed
open_gates
wait_until 80 has_job_ended "${array_job}_$healthy_task"

grep -h CANCELLED "slurm-${array_job}_$healthy_task.out" || true
actual="$(get_job_state "${array_job}_$healthy_task") after $(wc -l < member-$healthy_task/history.txt) steps"
expected="COMPLETED after 1500 steps"
echo "array task $healthy_task, which had no fault: expected $expected; got $actual"
[ "$actual" = "$expected" ]
