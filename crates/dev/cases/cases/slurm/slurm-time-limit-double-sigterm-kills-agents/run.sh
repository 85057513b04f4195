#!/bin/bash
# A model that writes its restart on SIGTERM reaches the Slurm time limit, once under srun and once under respare.
# CONTROL=1 ends both jobs with scancel, which sends SIGTERM once.
source "$(dirname "$0")/../../common/slurm_cluster.sh"
source "$(dirname "$0")/../../common/common.sh"
start_slurm_cluster 8
mpicc.mpich -O1 -I"$common_directory" "$common_directory/segmented_model.c" -o "$model"

enter_user_directory plain
plain_job=$(submit_job --nodes=2 --exclusive --time=10 --wrap "srun --mpi=pmi2 --ntasks=2 $model")
enter_user_directory protected
printf '%s\n' '#!/bin/bash' '#SBATCH --nodes=6 --exclusive --time=10 --no-kill' \
    "respare run --ranks 2 --events events.jsonl -- $model" > job.sbatch
protected_job=$(submit_job job.sbatch)
wait_until 30 has_events events.jsonl epoch_saved 2

for job in "$plain_job" "$protected_job"; do
    # slurmctld checks the time limits every 30 s.
    if [ -n "${CONTROL:-}" ]; then scancel "$job"; else scontrol update job="$job" EndTime=now+1; fi
done
for job in "$plain_job" "$protected_job"; do wait_until 70 has_job_ended "$job"; done

count_restart_files() { find "$work_directory/$1" -maxdepth 1 -name 'restart.*' -size +0 | wc -l; }
grep -h 'wrote the restart' "$work_directory"/plain/slurm-*.out || true
grep -E 'wrote the restart|job finished|cannot recover' slurm-*.out || true
echo "expected $(count_restart_files plain) restart files, as under srun; got $(count_restart_files protected)"
[ "$(count_restart_files plain)" = 2 ] || exit 2
[ "$(count_restart_files protected)" = 2 ]
