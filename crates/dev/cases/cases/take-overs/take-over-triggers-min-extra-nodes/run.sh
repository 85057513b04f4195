#!/bin/bash
# A job with --min-extra-nodes 3 has 1 parity node and 2 spares, and so has the job that takes it over. One agent of the
# second job starts 3 s after the others, and no node is lost. CONTROL=1 has --min-extra-nodes 1.
source "$(dirname "$0")/../../common/slurm_cluster.sh"
source "$(dirname "$0")/../../common/common.sh"
cat > "$work_directory/task-prolog" <<SCRIPT
#!/bin/sh
[ "\$SLURMD_NODENAME \$SLURM_JOB_NAME" != "n9 respare" ] || /bin/sleep 3
SCRIPT
chmod 755 "$work_directory/task-prolog"
ISOLATE_NODES=1 start_slurm_cluster 10 KillWait=5 "TaskProlog=$work_directory/task-prolog"
mpicc.openmpi -O1 -I"$common_directory" "$common_directory/segmented_model.c" -o "$model"

enter_user_directory campaign
min_extra_node_count=3
[ -z "${CONTROL:-}" ] || min_extra_node_count=1
cat > job.sbatch <<SCRIPT
#!/bin/bash
#SBATCH --nodes=5 --exclusive --no-kill --time=10
LAST_STEP=100 respare run --ranks 2 --ranks-per-node 1 --parity 1 --min-extra-nodes $min_extra_node_count \\
    --stop-signal USR1 --checkpoint-interval 1s --events events-\$SLURM_JOB_ID.jsonl "\$@" -- $model
SCRIPT
close_gate 20
first_job=$(submit_job --exclude=n9 job.sbatch)
wait_until 30 has_events "events-$first_job.jsonl" epoch_saved 2 || exit 2
second_job=$(submit_job job.sbatch --take-over)
wait_until 40 has_job_ended "$first_job" || exit 2
wait_until 20 has_events "events-$second_job.jsonl" recovery_completed 1 || exit 2
open_gates
wait_until 40 has_job_ended "$second_job" || exit 2
! grep node_fenced events-*.jsonl | grep -v '"drained"' || exit 2
grep 'taken the job over\|sending\|joined\|rank 0 of' "slurm-$second_job.out"
echo "expected: 100 steps; got: $(wc -l < history.txt)"
[ "$(wc -l < history.txt)" = 100 ]
