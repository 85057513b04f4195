#!/bin/bash
# On a file system that reveals no writer, the program changes a small log without O_APPEND and renames it in one epoch.
# The next line of another process must reach the renamed file. CONTROL=1 reveals the writer.
# shellcheck disable=SC1091,SC2154,SC2016,SC2034
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/outside_writer.sh"
[ -n "${CONTROL:-}" ] || hide_writers
check_outside_writer truncated 100 'echo new > log; mv log old' old
check_outside_writer overwritten 100 'echo new 1<> log; mv log old' old
[ "$failure_count" = 0 ]
