#!/bin/bash
# A heterogeneous job of 2 + 3 nodes runs 3 workers, and survives the loss of one. All ranks see the script's Slurm job.
# The parent of respare has the title of psslurm's forwarder, which must give a warning. Needs root.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/slurm_cluster.sh"
source "$(dirname "$0")/../../common/common.sh"
mpicc.openmpi -O1 -I"$common_directory" "$case_directory/model.c" -o "$model" || exit 2
start_slurm_cluster 5 SchedulerParameters=batch_sched_delay=0,bf_interval=1 || exit 2
enter_user_directory launch
export GATE_FILE_5=$work_directory/gate
touch "$GATE_FILE_5"
cat > job.sbatch <<SCRIPT
#!/bin/bash
#SBATCH --nodes=2 --exclusive --no-kill
#SBATCH hetjob
#SBATCH --nodes=3 --exclusive --no-kill
echo 0 {ocean,ocean,server,server}":\$SLURM_JOB_ID:\$SLURM_JOB_NODELIST" > expected
exec -a psslurm-job:1 bash -c 'respare run --ranks 4 --ranks-per-node 2 --parity 1 --checkpoint-interval 200ms --events events \
    -- -n 2 $model ocean : -n 2 --ranks-per-node 1 $model server > stdout 2> stderr; echo \$? > status'
SCRIPT
submit_job job.sbatch || exit 2
is_saved_or_ended() { has_events events epoch_saved 1 || test -s status; }
wait_until 50 is_saved_or_ended || exit 2
cat stderr
grep -q 'starting 4 ranks on 5 nodes: 3 workers' stderr && grep -q 'WARNING: this node runs psslurm' stderr || exit 1
last_worker=$(list_hosts events worker | sort | tail -1)
signal_nodes KILL "$last_worker"
scontrol update NodeName="$last_worker" State=DOWN Reason=killed
wait_until 40 has_events events recovery_completed 1 || exit 1
rm "$GATE_FILE_5"
wait_until 40 test -s status || exit 1
cat stderr
cat status stdout | xargs | diff expected -
