#!/bin/bash
# scancel ends a one-node job whose model writes its restart on SIGTERM, under srun, under respare, and with a shell
# that respare cannot trace.
# With proctrack/pgid, slurmstepd kills the batch step's processes when the script's shell has died of SIGTERM.
# CONTROL=1 gives the shell a trap, so that it waits for `respare run`.
source "$(dirname "$0")/../../common/slurm_cluster.sh"
source "$(dirname "$0")/../../common/common.sh"
PROCTRACK_PLUGIN=pgid start_slurm_cluster 3
mpicc.mpich -O1 -I"$common_directory" "$common_directory/segmented_model.c" -o "$model"

enter_user_directory plain
printf '%s\n' '#!/bin/bash' "srun --mpi=pmi2 --ntasks=2 $model" 'echo done' > job.sbatch
plain_job=$(submit_job --nodes=1 --exclusive job.sbatch)
wait_until 30 test -s history.txt
enter_user_directory protected
printf '%s\n' '#!/bin/bash' "${CONTROL:+trap : TERM}" "respare run --ranks 2 --events events.jsonl -- $model" 'echo done' > job.sbatch
protected_job=$(submit_job --nodes=1 --exclusive --no-kill job.sbatch)
wait_until 30 has_events events.jsonl epoch_saved 2
enter_user_directory untraced
sed "1s|.*|#!$(create_untraceable_shell)|" ../protected/job.sbatch > job.sbatch
untraced_job=$(submit_job --nodes=1 --exclusive --no-kill job.sbatch)
wait_until 30 has_events events.jsonl epoch_saved 1
scancel "$plain_job" "$protected_job" "$untraced_job"
for job in "$plain_job" "$protected_job" "$untraced_job"; do wait_until 50 has_job_ended "$job"; done

count_restart_files() { find "$work_directory/$1" -maxdepth 1 -name 'restart.*' -size +0 | wc -l; }
echo "expected $(count_restart_files plain) restart files, as under srun; got $(count_restart_files protected) and $(count_restart_files untraced)"
[ "$(count_restart_files plain)" = 2 ] || exit 2
[ "$(count_restart_files protected) $(count_restart_files untraced)" = "2 2" ]
