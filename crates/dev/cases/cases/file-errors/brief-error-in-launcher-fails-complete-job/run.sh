#!/bin/bash
# The agents have recorded the job's success, and `respare run` still prints stdout, when the shared file system returns EIO for
# up to 5 s. The status must be 0, and --on-finish must start with it. CONTROL=1 omits that fault. Needs root.
# shellcheck disable=SC1091,SC2154,SC2317
if [ -z "${IS_IN_NAMESPACES:-}" ]; then
    IS_IN_NAMESPACES=1 exec timeout --signal=KILL 115 \
        unshare --pid --fork --mount-proc --kill-child bash -c 'bash "$@"; exit $?' bash "$0" "$@"
fi
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/job_events.sh"
source "$common_directory/fault_mount.sh"
mount_point=$work_directory/shared
mkdir "$mount_point"
FAULT_TRIGGERS=$work_directory "$work_directory/fault_file_system" "$mount_point" "$mount_point" 2> /dev/null &
trap 'cd /; umount --lazy "$mount_point"; [ -n "${KEEP_WORK_DIRECTORY:-}" ] || rm -rf "$work_directory" || true' EXIT
wait_until mountpoint -q "$mount_point"
mpicc.openmpi -O1 -I"$common_directory" "$common_directory/campaign_model.c" -o "$model"
cd "$work_directory" || exit 2

run_job() {
    local status=0
    cd "$mount_point" || exit 2
    # A full pipe keeps the command from ending before its reader starts.
    python3 -c 'import fcntl, os; os.write(1, b"\n" * fcntl.fcntl(1, fcntl.F_GETPIPE_SZ))'
    "$respare" run --ranks 2 --parity 1 --events "$work_directory/events.jsonl" \
        --on-finish "echo \$RESPARE_EXIT_STATUS > $work_directory/finish-status" -- "$model" 0 || status=$?
    echo "$status" > "$work_directory/status"
}
mkfifo reader-gate
run_job < /dev/null 2> stderr | { read -r < reader-gate; cat > stdout; } &
has_recorded_success() { grep -qs succeeded "$mount_point"/.respare/run-*/.respare/finished-*; }
wait_until has_recorded_success
wait_until have_all_agents_exited events.jsonl
if [ -z "${CONTROL:-}" ]; then
    printf . > pattern
    mv pattern fail-all
fi
echo > reader-gate
wait_until grep -qs 'rank 1 step 60:' stdout
# A command that waits for the file system has no event.
for _ in $(seq 100); do [ -s status ] || sleep 0.05; done
rm -f fail-all
wait_until test -s status

[ "$(wc -l < "$mount_point/sums.txt")" = 60 ] || exit 2
actual="status $(cat status), --on-finish with $(cat finish-status 2> /dev/null || echo 'no start')"
echo "$actual"
[ "$actual" != "status 0, --on-finish with 0" ] || exit 0
tail -n 2 stderr | cut -c 1-200
echo "A BRIEF ERROR AFTER THE JOB'S SUCCESS HAS CHANGED ITS RESULT"
exit 1
