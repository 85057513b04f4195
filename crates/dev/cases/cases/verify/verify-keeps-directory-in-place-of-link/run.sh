#!/bin/bash
# Under `respare verify`, a program replaces the user's temporary links and a file with directories that have entries.
# CONTROL=1 leaves the directories empty.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/verify_shell_command.sh"
mkdir first second
for name in first/table second/table file; do echo "$name" > "$name"; done
ln -s first latest
ln -s first current
command="rm -rf latest file; mkdir latest file"
[ -n "${CONTROL:-}" ] || command+="; echo new | tee latest/table > file/table; rm -rf current; mv second current; echo new > current/table; mkdir second; touch second/table"
verify_shell_command "$command"
[ "$failure_count" = 0 ] || exit 1
echo "verify has passed"
for name in first/table second/table file; do compare_content "$name" "$name"; done
for name in latest current; do
    [ "$(readlink "$name")" = first ] || { echo "WRONG: $name is no link to first"; exit 1; }
done
exit $((failure_count > 0))
