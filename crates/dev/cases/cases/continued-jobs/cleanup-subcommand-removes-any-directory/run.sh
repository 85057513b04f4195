#!/bin/bash
# Follows the tip of `respare clean`, with a directory that respare has never used. CONTROL=1 does not.
source "$(dirname "$0")/../../common/common.sh"
mkdir "$work_directory/case"
echo data > "$work_directory/case/result"
"$respare" clean "$work_directory/case" 2>&1 | grep tip || true
status=0
[ -n "${CONTROL:-}" ] || timeout -s KILL 20 "$respare" cleanup "$work_directory/case" < /dev/null || status=$?
echo "status=$status file_count=$(find "$work_directory" -type f | wc -l), expected file_count=1"
[ -e "$work_directory/case/result" ]
