#!/bin/bash
# A segment starts within --stop-margin of the time limit, with --stop-signal TERM. The model installs its handler in
# the first line of main. CONTROL=1 uses USR1.
source "$(dirname "$0")/../../common/slurm_cluster.sh"
source "$(dirname "$0")/../../common/common.sh"
start_slurm_cluster 5 || exit 2
mpicc.openmpi -O1 -I"$common_directory" "$common_directory/segmented_model.c" -o "$model"

enter_user_directory protected
cat > job.sbatch <<SCRIPT
#!/bin/bash
#SBATCH --nodes=5 --exclusive --no-kill --time=10
for _ in 1 2 3; do
    respare run --ranks 2 --stop-margin 10m --stop-signal $([ -n "${CONTROL:-}" ] && echo USR1 || echo TERM) -- $model
    echo \$? >> statuses
done
SCRIPT
job=$(submit_job job.sbatch)
wait_until 70 has_job_ended "$job" || exit 2
[ "$(xargs < statuses)" != "0 0 0" ] || exit 0
grep -qx 143 statuses || exit 2
echo "WRONG: the stop signal has killed a starting rank; statuses: $(xargs < statuses)"
exit 1
