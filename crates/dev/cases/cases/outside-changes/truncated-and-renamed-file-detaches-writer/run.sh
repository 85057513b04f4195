#!/bin/bash
# A process outside the job holds a log open, which the program truncates and renames in one epoch. That process's next line
# must reach the renamed file. CONTROL=1 only renames the log.
[ -n "${CONTROL:-}" ] || export VARIANTS="truncated twice emptied later recreated"
exec "$(dirname "$0")/../renamed-and-changed-file-detaches-writer/run.sh" "$@"
