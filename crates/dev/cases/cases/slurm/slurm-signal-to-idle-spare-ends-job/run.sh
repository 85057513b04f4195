#!/bin/bash
# A second Slurm job adds one idle spare, and the operator ends that job with `scancel --signal=INT` (or SIGNAL_NAME).
# CONTROL=1 sends TERM.
source "$(dirname "$0")/../../common/slurm_cluster.sh"
source "$(dirname "$0")/../../common/common.sh"
start_slurm_cluster 6 || exit 2
mpicc.openmpi -O1 -I"$common_directory" "$common_directory/segmented_model.c" -o "$model"
signal_name=${SIGNAL_NAME:-INT}
[ -z "${CONTROL:-}" ] || signal_name=TERM

enter_user_directory protected
cat > job.sbatch <<SCRIPT
#!/bin/bash
#SBATCH --nodes=5 --exclusive --no-kill
LAST_STEP=1500 respare run "\$@" --ranks 2 --ranks-per-node 1 --events events.jsonl -- $model
echo \$? > status-\$SLURM_JOB_ID
SCRIPT
job=$(submit_job job.sbatch)
wait_until 30 has_events events.jsonl epoch_saved 1 || exit 2
spare_job=$(submit_job --nodes=1 job.sbatch --join)
has_joined_spare() { list_hosts events.jsonl spare | grep -qx n5; }
wait_until 30 has_joined_spare || exit 2
scancel --signal="$signal_name" "$spare_job"
wait_until 70 test -s "status-$job" || exit 2

tail -n 4 "slurm-$job.out"
actual="status $(cat "status-$job"), $(grep -sc '' history.txt || true) history lines"
expected="status 0, 1500 history lines"
[ "$actual" != "$expected" ] || exit 0
echo "WRONG: a signal to an idle spare has ended the job; expected: $expected; got: $actual"
exit 1
