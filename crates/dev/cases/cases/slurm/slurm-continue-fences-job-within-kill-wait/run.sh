#!/bin/bash
# Two jobs of a chain with --dependency=singleton start their agents with srun. The first gets Slurm's SIGTERM and writes its
# restart within KillWait. Slurm lists it as COMPLETING meanwhile, and starts the second, which has --continue. The first
# job's restart must be published. CONTROL=1 uses afterany, which waits for the end of that state. Needs root.
# shellcheck disable=SC1091,SC2154,SC2317
source "$(dirname "$0")/../../common/slurm_cluster.sh"
source "$(dirname "$0")/../../common/common.sh"
ISOLATE_NODES=1 start_slurm_cluster 6 KillWait=90
mpicc.mpich -O1 -I"$common_directory" "$case_directory/model.c" -o "$model"
enter_user_directory launch
cat > job.sbatch <<SCRIPT
#!/bin/bash
#SBATCH --nodes=3 --exclusive --no-kill --time=10 --job-name=ocean
srun --ntasks-per-node=1 --no-kill --kill-on-bad-exit=0 --wait=0 --cpu-bind=none --mpi=none --output=%j-%t.log \\
    respare agent --ranks 2 --parity 1 --spares 0 --checkpoint-interval 1s --output-directory results --continue \\
    --events events-\$SLURM_JOB_ID.jsonl -- $model "\$1"
SCRIPT
close_gate 1
first_job=$(submit_job job.sbatch first)
wait_until 40 has_events "events-$first_job.jsonl" epoch_saved 1 || exit 2
dependency=singleton
[ -z "${CONTROL:-}" ] || dependency=afterany:$first_job
second_job=$(submit_job --dependency="$dependency" job.sbatch next)
# The time limit has the same effect.
scancel "$first_job"
has_begun_restart() { cat "$first_job"-?.log | grep "writing the restart" > /dev/null; }
wait_until 30 has_begun_restart || exit 2
if [ -z "${CONTROL:-}" ]; then
    wait_until 30 test -e "$second_job-0.log" || exit 2
    # A job that waits for the first one has no event.
    wait_until 15 has_job_ended "$second_job" || true
fi
open_gates
wait_until 60 has_job_ended "$first_job" && wait_until 60 has_job_ended "$second_job" || exit 2
[ ! -s results/restart ] || exit 0
grep -hv 'saved epoch\|^srun\|^slurmstepd' ./*-?.log
echo "RESTART OF A LIVE JOB IS LOST"
exit 1
