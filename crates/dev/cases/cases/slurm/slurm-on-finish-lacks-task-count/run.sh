#!/bin/bash
# The manual moves the lines after `respare run` to an --on-finish script. Its `srun` must start the job's 6 tasks there too,
# and it must have the script's SLURM_NTASKS. CONTROL=1 leaves those lines in the batch script.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/slurm_cluster.sh"
source "$(dirname "$0")/../../common/common.sh"
start_slurm_cluster 3
mpicc.mpich -O1 -I"$common_directory" "$common_directory/campaign_model.c" -o "$model"

enter_user_directory launch
cat > archive.sh <<'SCRIPT'
#!/bin/bash
srun sh -c 'touch archived-$SLURM_PROCID'
echo "${SLURM_NTASKS:-unset} ${SLURM_TASKS_PER_NODE:-unset}" > variables
SCRIPT
chmod 755 archive.sh
option='--on-finish ./archive.sh' next_line=
[ -z "${CONTROL:-}" ] || option='' next_line=./archive.sh
cat > job.sbatch <<SCRIPT
#!/bin/bash
#SBATCH --nodes=3 --ntasks-per-node=2 --exclusive --no-kill --time=10
respare run --ranks 2 --parity 1 --failure-timeout 20s $option -- $model 0 > /dev/null || exit
$next_line
SCRIPT
job=$(submit_job job.sbatch)
wait_until 80 has_job_ended "$job" || exit 2
[ "$(get_job_state "$job")" = COMPLETED ] && [ -e archived-0 ] || exit 2
result="$(find . -name 'archived-*' | wc -l) $(cat variables)"
echo "tasks of srun, SLURM_NTASKS and SLURM_TASKS_PER_NODE: expected 6 6 2(x3); got $result"
[ "$result" = '6 6 2(x3)' ] || { echo 'WRONG: --on-finish lacks the task variables of the batch script'; exit 1; }
echo RIGHT
