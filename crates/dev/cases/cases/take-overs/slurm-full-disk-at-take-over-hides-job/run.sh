#!/bin/bash
# The disk of the launch directory is full from the copy of a take-over, which a rate limit prolongs, until the first Slurm
# job has ended. The job continues, and `respare status` must find it. CONTROL=1 leaves the disk free. Needs root.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/slurm_cluster.sh"
source "$(dirname "$0")/../../common/common.sh"
mkdir "$work_directory/launch"
mount -t tmpfs -o size=8M,mode=777 tmpfs "$work_directory/launch" || exit 2
trap 'umount --lazy "$work_directory/launch"; [ -n "${KEEP_WORK_DIRECTORY:-}" ] || rm -rf "$work_directory" || true' EXIT
ISOLATE_NODES=1 start_slurm_cluster 6 KillWait=30
mpicc.openmpi -O1 -I"$common_directory" "$case_directory/model.c" -o "$model"
enter_user_directory logs
logs=$PWD
cat > job.sbatch <<SCRIPT
#!/bin/bash
#SBATCH --nodes=3 --exclusive --no-kill --time=10 --output=$logs/%j.out --error=$logs/%j.err
respare run --ranks 2 --ranks-per-node 1 --parity 1 --checkpoint-interval 20s --failure-timeout 5s \
    --events $logs/events.jsonl "\$@" -- $model
echo \$? > $logs/status
SCRIPT
cd ../launch || exit 2
has_last_line() { run_as_user timeout 1 respare tail --rank 1 2> /dev/null | grep -q 'rank 1 step 3 line 99'; }
close_gate 3
first_job=$(submit_job "$logs/job.sbatch")
wait_until 30 has_last_line || exit 2
for node in 3 4 5; do tc qdisc add dev "node$node" root tbf rate 50mbit burst 256kb latency 50ms || exit 2; done
second_job=$(submit_job "$logs/job.sbatch" --take-over)
# An epoch sends only the changed segments, so this traffic is the copy.
is_copying() { [ "$(tc -s qdisc show dev node4 | grep -oP 'Sent \K\d+')" -gt 4000000 ] || has_events "$logs/events.jsonl" job_taken_over 1; }
wait_until 40 is_copying || exit 2
# The job frees blocks, so the filler has to keep growing.
fill_disk_and_check() { [ -n "${CONTROL:-}" ] || cat /dev/zero >> filler 2> /dev/null || true; "$@"; }
wait_until 60 fill_disk_and_check has_job_ended "$first_job" || exit 2
rm -f filler
epoch_count=$(grep -c epoch_saved "$logs/events.jsonl")
wait_until 40 has_events "$logs/events.jsonl" epoch_saved $((epoch_count + 1)) || exit 2
is_job_found() { run_as_user respare status > "$logs/status.txt" 2>&1; }
if wait_until 5 is_job_found; then exit 0; fi
cat "$logs/status.txt"
run_as_user respare stop || true
open_gates
wait_until 30 has_job_ended "$second_job" || exit 2
[ "$(cat "$logs/status")" = 0 ] || exit 2
echo "RUNNING JOB IS UNREACHABLE after the take-over"
exit 1
