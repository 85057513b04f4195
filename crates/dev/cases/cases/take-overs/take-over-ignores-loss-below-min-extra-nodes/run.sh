#!/bin/bash
# Both jobs have 1 parity node and 2 spares, and --min-extra-nodes 3. The second job loses a node that has joined, before the
# switch. The program must be asked to stop after the switch. CONTROL=1 loses a spare after the switch. Needs root.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/slurm_cluster.sh"
source "$(dirname "$0")/../../common/common.sh"
cat > "$work_directory/task-prolog" <<SCRIPT
#!/bin/sh
case "\$SLURMD_NODENAME \$SLURM_JOB_NAME" in
    n[789]" respare") until [ -e "$work_directory/release" ]; do /bin/sleep 0.1; done ;;
esac
SCRIPT
chmod 755 "$work_directory/task-prolog"
ISOLATE_NODES=1 start_slurm_cluster 10 KillWait=5 "TaskProlog=$work_directory/task-prolog"
mpicc.openmpi -O1 -I"$common_directory" "$common_directory/segmented_model.c" -o "$model"

enter_user_directory campaign
cat > job.sbatch <<SCRIPT
#!/bin/bash
#SBATCH --nodes=5 --exclusive --no-kill --time=10
LAST_STEP=100 respare run --ranks 2 --ranks-per-node 1 --parity 1 --min-extra-nodes 3 \\
    --stop-signal USR1 --checkpoint-interval 1s --events events-\$SLURM_JOB_ID.jsonl "\$@" -- $model
SCRIPT
has_member() { run_as_user respare status 2> /dev/null | grep -qw "$1"; }
lacks_member() { ! run_as_user respare status 2> /dev/null | grep -w "$1" | grep -qw spare; }
close_gate 20
first_job=$(submit_job '--exclude=n[5-9]' job.sbatch)
wait_until 30 has_events "events-$first_job.jsonl" epoch_saved 2 || exit 2
second_job=$(submit_job job.sbatch --take-over)
if [ -z "${CONTROL:-}" ]; then
    wait_until 30 has_member n6 || exit 2
    signal_nodes KILL n6
    wait_until 30 lacks_member n6 || exit 2
fi
touch "$work_directory/release"
wait_until 40 has_events "events-$second_job.jsonl" recovery_completed 1 || exit 2
if [ -n "${CONTROL:-}" ]; then
    wait_until 30 has_member n9 || exit 2
    signal_nodes KILL "$(run_as_user respare status | grep -w spare | grep -ow 'n[6-9]' | tail -n 1)"
fi
wait_until 10 grep -q 'sending SIGUSR1' "slurm-$second_job.out" && exit 0
run_as_user respare status
echo "WRONG: the job continues below --min-extra-nodes after a loss"
exit 1
