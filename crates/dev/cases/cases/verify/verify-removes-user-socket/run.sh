#!/bin/bash
# The launch directory has the socket of a running job's monitor, and the program removes that name, as servers do before
# `bind`. After `respare verify`, the socket must exist. CONTROL=1 makes it a regular file.
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/shell_commands.sh"
variant=socket
mkdir "$work_directory/launch"
cd "$work_directory/launch" || exit 2
if [ -n "${CONTROL:-}" ]; then touch monitor; else python3 -c 'import socket; socket.socket(socket.AF_UNIX).bind("monitor")'; fi
# Status 1 means that this short program has ended before a restore.
timeout -s KILL 100 "$respare" verify --method kill --restores 1 -- "$model" 'rm -f monitor; echo done' < /dev/null &> ../report ||
    [ $? = 1 ] || { echo "INVALID CASE: $(tail -n 3 ../report)"; exit 2; }
check_value "$(ls)" monitor
[ "$failure_count" = 0 ]
