#!/bin/bash
# In a Slurm job of several nodes, a rank prints 1.3 MB to stderr, whose reader takes at most 80 KB/s and never stalls.
# Every line must arrive. CONTROL=1 uses a reader without a delay.
source "$(dirname "$0")/../../common/slurm_cluster.sh"
source "$(dirname "$0")/../../common/common.sh"
read_delay=0.05
[ "${CONTROL:-}" != 1 ] || read_delay=0
start_slurm_cluster 3 || exit 2
mpicc.openmpi -O1 "$case_directory/../../stdio/job-end-discards-queued-stderr/model.c" -o "$model"
cp "$case_directory/../../stdio/job-end-discards-queued-stderr/read_slowly.py" "$work_directory"

enter_user_directory launch
cat > job.sbatch <<SCRIPT
#!/bin/bash
#SBATCH --nodes=3 --exclusive --no-kill --time=10
respare run --ranks 2 --ranks-per-node 1 --parity 1 -- $model 2>&1 > /dev/null |
    python3 $work_directory/read_slowly.py $read_delay > captured
SCRIPT
job=$(submit_job job.sbatch)
wait_until 120 has_job_ended "$job" || exit 2
actual="warning_count=$(grep -c 'negative thickness' captured) last_message_count=$(grep -c 'last message' captured)" || true
expected='warning_count=20000 last_message_count=1'
echo "expected: $expected; got: $actual"
[ "$actual" = "$expected" ]
