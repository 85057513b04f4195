#!/bin/bash
# The manual's --on-finish script submits the next segment if RESPARE_EXIT_STATUS is 0. The user cancels the job, and the model
# handles SIGTERM and exits with 0. As under srun, the chain must end. CONTROL=1 has srun, and those lines after it. Needs root.
# shellcheck disable=SC1091,SC2154,SC2317
source "$(dirname "$0")/../../common/slurm_cluster.sh"
source "$(dirname "$0")/../../common/common.sh"
start_slurm_cluster 3 KillWait=30
mpicc.mpich -O1 "$case_directory/model.c" -o "$model"
enter_user_directory chain
cat > archive.sh <<'SCRIPT'
#!/bin/bash
set -e
[ "$RESPARE_EXIT_STATUS" = 0 ]
sbatch --hold --dependency=afterany:$SLURM_JOB_ID job.sbatch > next-job
SCRIPT
chmod 755 archive.sh
command="respare run --ranks 2 --ranks-per-node 1 --parity 1 --checkpoint-interval 1s --on-finish ./archive.sh -- $model"
[ -z "${CONTROL:-}" ] || command="srun --mpi=none --ntasks=1 --nodes=1 $model; RESPARE_EXIT_STATUS=\$? ./archive.sh"
printf '#!/bin/bash\n#SBATCH --nodes=3 --exclusive --no-kill --time=10 --output=stdout\n%s\n' "$command" > job.sbatch
job=$(submit_job job.sbatch)
wait_until 40 grep -qs '^step 3$' stdout || exit 2
scancel "$job"
wait_until 60 has_job_ended "$job" || exit 2
[ -s next-job ] || exit 0
echo "THE CANCELLED JOB HAS SUBMITTED THE NEXT SEGMENT: $(cat next-job)"
exit 1
