#!/bin/bash
# The successor of a campaign starts while the disk of the launch directory is full. The running job survives that, and
# so must `--take-over`. CONTROL=1 frees the space before the successor starts. Needs root.
# shellcheck disable=SC1091,SC2154,SC2317
source "$(dirname "$0")/../../common/slurm_cluster.sh"
source "$(dirname "$0")/../../common/common.sh"
mkdir "$work_directory/launch"
mount -t tmpfs -o size=8M,mode=777 tmpfs "$work_directory/launch" || exit 2
trap 'umount --lazy "$work_directory/launch"; [ -n "${KEEP_WORK_DIRECTORY:-}" ] || rm -rf "$work_directory" || true' EXIT
ISOLATE_NODES=1 start_slurm_cluster 6 KillWait=5
mpicc.mpich -O1 -I"$common_directory" "$common_directory/campaign_model.c" -o "$model"
enter_user_directory logs
logs=$PWD
cat > job.sbatch <<SCRIPT
#!/bin/bash
#SBATCH --nodes=3 --exclusive --no-kill --time=10 --output=$logs/%j.out --error=$logs/%j.err
respare run --ranks 2 --ranks-per-node 1 --parity 1 --checkpoint-interval 1s --failure-timeout 5s \
    --events $logs/\$SLURM_JOB_ID.jsonl "\$@" -- $model 0
echo \$? > $logs/\$SLURM_JOB_ID.status
SCRIPT
cd ../launch || exit 2
close_gate 30
first_job=$(submit_job "$logs/job.sbatch")
wait_until 40 has_events "$logs/$first_job.jsonl" epoch_saved 2 || exit 2
# The job frees blocks, so the filler has to keep growing.
fill_disk_and_check() { cat /dev/zero >> filler 2> /dev/null || true; "$@"; }
fill_disk_and_check true
[ -z "${CONTROL:-}" ] || rm filler

second_job=$(submit_job "$logs/job.sbatch" --take-over)
has_reacted() { has_job_ended "$second_job" || grep -qs 'waiting for' "$logs/$second_job.err"; }
# A take-over that waits has no event, and need not print a message.
[ -n "${CONTROL:-}" ] || wait_until 20 fill_disk_and_check has_reacted || true
rm -f filler
is_decided() { has_job_ended "$second_job" || has_events "$logs/$second_job.jsonl" job_taken_over 1; }
wait_until 60 is_decided || { cat "$logs"/*.err; exit 2; }
if has_events "$logs/$second_job.jsonl" job_taken_over 1; then exit 0; fi
cat "$logs/$second_job.err"
has_job_ended "$first_job" && exit 2
echo "TAKE-OVER HAS EXITED ON A FULL DISK with status $(cat "$logs/$second_job.status"), and the first job still runs"
exit 1
