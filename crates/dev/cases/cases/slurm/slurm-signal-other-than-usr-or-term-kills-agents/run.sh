#!/bin/bash
# A model writes its restart on SIGNAL_NAME (default HUP), which `scancel --signal` sends, as `#SBATCH --signal` does.
# It runs once under srun and once under respare. CONTROL=1 uses USR2.
source "$(dirname "$0")/../../common/slurm_cluster.sh"
source "$(dirname "$0")/../../common/common.sh"
start_slurm_cluster 8
mpicc.mpich -O1 -I"$common_directory" "$common_directory/segmented_model.c" -o "$model"
signal_name=${SIGNAL_NAME:-HUP}
[ -z "${CONTROL:-}" ] || signal_name=USR2
STOP_SIGNAL_NUMBER=$(kill -l "$signal_name")
export STOP_SIGNAL_NUMBER

enter_user_directory plain
plain_job=$(submit_job --nodes=2 --exclusive --wrap "srun --mpi=pmi2 --ntasks=2 $model")
enter_user_directory protected
printf '%s\n' '#!/bin/bash' '#SBATCH --nodes=6 --exclusive --no-kill' \
    "respare run --ranks 2 --events events.jsonl -- $model" > job.sbatch
protected_job=$(submit_job job.sbatch)
wait_until 30 has_events events.jsonl epoch_saved 2
scancel --signal="$signal_name" "$plain_job" "$protected_job"
for job in "$plain_job" "$protected_job"; do wait_until 40 has_job_ended "$job"; done

count_restart_files() { find "$work_directory/$1" -maxdepth 1 -name 'restart.*' -size +0 | wc -l; }
grep -E 'job finished|cannot recover' slurm-*.out || true
expected="$(get_job_state "$plain_job") with $(count_restart_files plain) restart files"
actual="$(get_job_state "$protected_job") with $(count_restart_files protected) restart files"
echo "expected, as under srun: $expected; got: $actual"
[ "$actual" = "$expected" ]
