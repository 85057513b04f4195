#!/bin/bash
# The first job has lost its batch host, and the shared file system returns EIO for the record of its owner until 12 s after the switch
# of a take-over. The second command must cancel the first job afterwards. CONTROL=1 has no error. Needs root.
# shellcheck disable=SC1091,SC2154,SC2317
export CLUSTER_TIMEOUT=200
source "$(dirname "$0")/../../common/slurm_cluster.sh"
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/fault_mount.sh"
mount_point=$work_directory/shared
mkdir "$mount_point"
FAULT_TRIGGERS=$work_directory "$work_directory/fault_file_system" "$mount_point" "$mount_point" 2> /dev/null &
trap 'cd /; umount --lazy "$mount_point"; [ -n "${KEEP_WORK_DIRECTORY:-}" ] || rm -rf "$work_directory" || true' EXIT
wait_until 30 mountpoint -q "$mount_point" || exit 2
ISOLATE_NODES=1 start_slurm_cluster 8 KillWait=5
mpicc.openmpi -O1 -I"$common_directory" "$common_directory/campaign_model.c" -o "$model"
cd "$work_directory" || exit 2
cat > job.sbatch <<SCRIPT
#!/bin/bash
#SBATCH --nodes=4 --exclusive --no-kill --time=10 --chdir=$mount_point --output=$work_directory/%j.out
respare run --ranks 2 --ranks-per-node 1 --parity 1 --checkpoint-interval 1s --events $work_directory/\$SLURM_JOB_ID.jsonl "\$@" -- $model 0
echo \$? > $work_directory/status
SCRIPT
close_gate 30
first_job=$(sbatch --parsable job.sbatch)
wait_until 40 grep -qs 'rank 1 step 28:' "$first_job.out" || exit 2
signal_nodes KILL "$(squeue -h -j "$first_job" -o %B)"
wait_until 40 has_events "$first_job.jsonl" node_fenced 1 || exit 2

# The pattern stands for an outage that begins at the switch.
[ -n "${CONTROL:-}" ] || { printf '/owner-[0-9a-f]+$' > pattern && mv pattern fail-all; }
second_job=$(sbatch --parsable job.sbatch --take-over)
wait_until 60 has_events "$second_job.jsonl" job_taken_over 1 || exit 2
is_first_job_cancelled() { [[ $(get_job_state "$first_job") =~ CANCELLED|COMPLETING ]]; }
# The second command acts 7 s after the switch. A failed read has no event.
wait_until 13 is_first_job_cancelled 2> /dev/null || true
rm -f fail-all
wait_until 6 is_first_job_cancelled 2> /dev/null || true
open_gates
wait_until 60 test -s status || exit 2
[ "$(cat status)" = 0 ] || { cat ./*.out; exit 1; }
is_first_job_cancelled && exit 0
echo "NOBODY HAS CANCELLED THE FIRST JOB: it is $(get_job_state "$first_job") after the end of the program"
exit 1
