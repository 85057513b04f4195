#!/bin/bash
# An unprotected directory is on a file system without birth times. While the first run of `respare verify` computes, the user
# saves a file there again, which the run then overwrites. Its content must return. CONTROL=1 omits that edit.
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/shell_commands.sh"
variant=ramfs
export TMPDIR=$work_directory/scratch
mount_point=$work_directory/mount
mkdir "$TMPDIR" "$mount_point" "$work_directory/launch"
mount -t ramfs ramfs "$mount_point" || exit 2
trap 'umount --lazy "$mount_point"; rm -rf "$work_directory"' EXIT
results=$mount_point/results
mkdir "$results"
cd "$work_directory/launch" || exit 2
echo 'earlier result' > "$results/table"
timeout -s KILL 100 "$respare" verify --method kill --restores 1 --unprotected-directory "$results" -- "$model" \
    "touch $results/started; until test -e $results/resume; do sleep 0.05; done" "echo new > $results/table" \
    < /dev/null > ../report 2>&1 &
verify_pid=$!
wait_until test -e "$results/started"
[ -n "${CONTROL:-}" ] || echo 'earlier result' > "$results/table"
touch "$results/resume"
# Status 1 means that this short program has ended before a restore. The files are restored all the same.
wait "$verify_pid" || [ $? = 1 ] || { echo "INVALID CASE: $(tail -n 3 ../report)"; exit 2; }
check_value "$(cat "$results/table")" 'earlier result'
[ "$failure_count" = 0 ]
