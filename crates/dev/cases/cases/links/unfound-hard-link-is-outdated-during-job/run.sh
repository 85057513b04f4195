#!/bin/bash
# The publishing node pauses while it appends to a file with a hard link that no search finds: the name of its directory stands
# for a large file system. The link must have the line once the file has it. CONTROL=1 pauses no node.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/job_events.sh"
source "$common_directory/paused_appender.sh"
mkdir "$work_directory"/{launch,.respare-unsearched}
cd "$work_directory/launch"
echo header > log
ln log ../.respare-unsearched/link
pause_publisher
actual=$(xargs < ../.respare-unsearched/link)
open_gates
wait "$launcher_pid" || { cat ../stderr; exit 2; }
[ "$actual" = "header job_line" ] || { echo "THE LINK IS OUTDATED: got '$actual'"; exit 1; }
