#!/bin/bash
# A heterogeneous job loses its batch host, and its program ends before Slurm sets that host DOWN. The drain of n1 makes
# a node of the second component the one that waits for that. CONTROL=1 has the same nodes in one component.
source "$(dirname "$0")/../../common/slurm_cluster.sh"
source "$(dirname "$0")/../../common/common.sh"
ISOLATE_NODES=1 start_slurm_cluster 5 KillWait=5 MessageTimeout=3 SchedulerParameters=batch_sched_delay=0,bf_interval=1
mpicc.openmpi -O1 -I"$common_directory" "$common_directory/campaign_model.c" -o "$model"

enter_user_directory launch
directives=$'#SBATCH --nodes=2 --exclusive --no-kill --time=30\n#SBATCH hetjob\n#SBATCH --nodes=3 --exclusive --no-kill --time=30'
[ -z "${CONTROL:-}" ] || directives='#SBATCH --nodes=5 --exclusive --no-kill --time=30'
cat > job.sbatch <<SCRIPT
#!/bin/bash
$directives
respare run --ranks 2 --ranks-per-node 1 --parity 1 --checkpoint-interval 1s --events events.jsonl -- $model 0
SCRIPT
has_no_watcher() { ! squeue -h --steps -o '%j %N' | grep -q '^respare n[1-4]'; }
close_gate 20
job=$(submit_job job.sbatch)
wait_until 40 has_events events.jsonl epoch_saved 2 || exit 2
squeue -h -o %B | grep -qx n0 || exit 2
run_as_user respare drain n1 || exit 2
signal_nodes KILL n0
open_gates
wait_until 30 has_events events.jsonl job_finished 1 || exit 2
# SlurmdTimeout is 300 s by default.
wait_until 30 has_no_watcher 2> /dev/null || true
scontrol update NodeName=n0 State=DOWN Reason=crashed
wait_until 20 has_job_ended "$job" || true
squeue -t all -o '%i %T %N'
echo "expected: no running job; got: $(squeue -h | wc -l) running components"
has_job_ended "$job"
