#!/bin/bash
# The shared file system starts to return EIO while the agents of `--take-over` start, after they have found the job. The
# running job waits for the end of that outage, and so must they. CONTROL=1 has no outage. Needs root.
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
ISOLATE_NODES=1 start_slurm_cluster 6 KillWait=5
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

# set_trigger NAME PATTERN
set_trigger() { printf %s "$2" > "$work_directory/pattern" && mv "$work_directory/pattern" "$work_directory/$1"; }
has_lost_agent() { grep -qs 'Exited with exit code' "$logs/$next_job.err"; }
has_switched() { has_events "$logs/$next_job.jsonl" job_taken_over 1; }
is_decided() { has_switched || has_lost_agent; }

wait_until 60 has_events "$logs/$running_job.jsonl" epoch_saved 1 || exit 2
# An agent looks for the job's stdin after it has found the job.
set_trigger block-all '^respare (open|getattr) .*/stdin[^/]*$'
next_job=$(sbatch --parsable "$logs/job.sbatch" --take-over)
wait_until 40 test -e "$work_directory/blocked" || exit 2
[ -n "${CONTROL:-}" ] || set_trigger fail-all .
rm "$work_directory/block-all"
# An agent that waits has no event.
[ -n "${CONTROL:-}" ] || wait_until 10 has_lost_agent || true
rm -f "$work_directory/fail-all"
wait_until 90 is_decided || { cat "$logs"/*.err; exit 2; }
if wait_until 5 has_switched; then exit 0; fi
cat "$logs/$next_job.err"
has_job_ended "$running_job" && exit 2
echo "AGENTS OF THE TAKE-OVER HAVE EXITED IN AN OUTAGE, and the first job still runs"
exit 1
