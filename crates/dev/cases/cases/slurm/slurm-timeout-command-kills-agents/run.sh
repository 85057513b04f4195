#!/bin/bash
# A job script on several nodes has `timeout 1h respare run`, and that timeout expires. The model writes its restart on
# SIGTERM. CONTROL=1 uses `timeout --foreground`, which does not signal the process group.
source "$(dirname "$0")/../../common/slurm_cluster.sh"
source "$(dirname "$0")/../../common/common.sh"
start_slurm_cluster 5 || exit 2
mpicc.openmpi -O1 -I"$common_directory" "$common_directory/segmented_model.c" -o "$model"

enter_user_directory protected
cat > job.sbatch <<SCRIPT
#!/bin/bash
#SBATCH --nodes=5 --exclusive --no-kill
timeout ${CONTROL:+--foreground} 1h respare run --ranks 2 --events events.jsonl -- $model &
echo \$! > timeout.pid
wait
SCRIPT
job=$(submit_job job.sbatch)
wait_until 30 has_events events.jsonl epoch_saved 1 || exit 2
kill -ALRM "$(cat timeout.pid)"
wait_until 60 has_job_ended "$job" || exit 2

grep -E 'forcing|wrote|job finished' "slurm-$job.out" || true
if [ -s restart.0 ] && [ -s restart.1 ]; then exit 0; fi
echo "WRONG: the model has written no restart after SIGTERM"
exit 1
