#!/bin/bash
# The shared file system starts to return EIO after `--take-over` has found the job, while Slurm launches its
# probe. The running job waits for the end of that outage, and so must the take-over. CONTROL=1 has no outage. Needs root.
# shellcheck disable=SC1091,SC2154,SC2317
export CLUSTER_TIMEOUT=240
source "$(dirname "$0")/../../common/slurm_cluster.sh"
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/fault_mount.sh"
mount_point=$work_directory/shared
mkdir "$mount_point"
FAULT_TRIGGERS=$work_directory "$work_directory/fault_file_system" "$mount_point" "$mount_point" 2> /dev/null &
trap 'cd /; umount --lazy "$mount_point"; [ -n "${KEEP_WORK_DIRECTORY:-}" ] || rm -rf "$work_directory" || true' EXIT
wait_until 30 mountpoint -q "$mount_point" || exit 2
# The tasks of a step wait while the file hold-STEP_NAME exists.
cat > "$work_directory/prolog" <<SCRIPT
#!/bin/sh
while [ -e "$work_directory/hold-\$SLURM_JOB_NAME" ]; do touch "$work_directory/held-\$SLURM_JOB_ID"; sleep 0.05; done
SCRIPT
chmod +x "$work_directory/prolog"
ISOLATE_NODES=1 start_slurm_cluster 6 KillWait=5 "TaskProlog=$work_directory/prolog"
mpicc.mpich -O1 -I"$common_directory" "$common_directory/campaign_model.c" -o "$model"
logs=$work_directory
cat > "$logs/job.sbatch" <<SCRIPT
#!/bin/bash
#SBATCH --nodes=3 --exclusive --no-kill --time=10 --output=$logs/%j.out --error=$logs/%j.err
respare run --ranks 2 --ranks-per-node 1 --parity 1 --checkpoint-interval 1s --failure-timeout 5s \
    --events $logs/\$SLURM_JOB_ID.jsonl "\$@" -- $model 0
echo \$? > $logs/\$SLURM_JOB_ID.status
SCRIPT
cd "$mount_point" || exit 2
close_gate 30
running_job=$(sbatch --parsable "$logs/job.sbatch")

has_reacted() { has_job_ended "$next_job" || grep -qs 'waiting for\|waits up to' "$logs/$next_job.err"; }
is_decided() { has_job_ended "$next_job" || has_events "$logs/$next_job.jsonl" job_taken_over 1; }
wait_until 60 has_events "$logs/$running_job.jsonl" epoch_saved 1 || exit 2
touch "$work_directory/hold-respare-probe"
next_job=$(sbatch --parsable "$logs/job.sbatch" --take-over)
wait_until 40 test -e "$work_directory/held-$next_job" || exit 2
printf . > "$work_directory/pattern"
[ -n "${CONTROL:-}" ] || mv "$work_directory/pattern" "$work_directory/fail-all"
rm "$work_directory/hold-respare-probe"
# A take-over that waits has no event, and need not print a message.
[ -n "${CONTROL:-}" ] || wait_until 15 has_reacted || true
rm -f "$work_directory/fail-all"
wait_until 90 is_decided || { cat "$logs"/*.err; exit 2; }
if has_events "$logs/$next_job.jsonl" job_taken_over 1; then exit 0; fi
cat "$logs/$next_job.err"
has_job_ended "$running_job" && exit 2
echo "TAKE-OVER HAS EXITED IN AN OUTAGE with status $(cat "$logs/$next_job.status"), and the first job still runs"
exit 1
