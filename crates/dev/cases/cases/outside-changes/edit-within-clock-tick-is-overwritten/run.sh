#!/bin/bash
# Another process edits a file between a checkpoint and its publication, and keeps its length. `touch` stands for an edit within
# the clock tick of the previous change. That edit must not be lost. CONTROL=1 lets it have a later time.
# shellcheck disable=SC1091,SC2154,SC2016,SC2034
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/shell_commands.sh"
mkdir "$work_directory/launch"
cd "$work_directory/launch" || exit 2
echo old | tee blocker > state
touch -r state ../time
hold_publication blocker
start_job --ranks 1 --checkpoint-interval never -- "$model" 'echo line >> blocker; echo job > state'
wait_for_held_publication
echo OUT 1<> state
[ -n "${CONTROL:-}" ] || touch -r ../time state
release_publication
wait "$launcher_pid" || true
grep -rq OUT . || { echo "THE EDIT IS LOST: got $(< state)"; exit 1; }
