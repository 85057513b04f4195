#!/bin/bash
# The launch directory has a default ACL that lets a colleague read new files, whatever the umask. The user compresses a log between a
# checkpoint and its publication. The new log must have the ACL of any new file. CONTROL=1 leaves the log alone.
# shellcheck disable=SC1091,SC2154,SC2034
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/shell_commands.sh"
umask 077
mkdir "$work_directory/launch"
cd "$work_directory/launch" || exit 2
setfacl --default --set u::rwx,u:1002:rwx,g::rx,o::- . || exit 2
echo old | tee log > blocker
read_acl() { getfacl --omit-header --numeric log | xargs; }
expected_acl=$(read_acl)
hold_publication blocker
start_job --ranks 1 --checkpoint-interval never --failure-timeout 20s -- "$model" 'echo line >> blocker; echo new >> log'
wait_for_held_publication
[ -n "${CONTROL:-}" ] || gzip log
release_publication
wait "$launcher_pid" || tail -n 1 ../stderr
variant=ACL
check_value "$(read_acl)" "$expected_acl"
[ "$failure_count" = 0 ]
