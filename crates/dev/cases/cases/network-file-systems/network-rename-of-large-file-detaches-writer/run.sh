#!/bin/bash
# On a file system that reveals no writer, the program renames a file of 17 MiB. The next line of a process that holds it
# open must reach it. CONTROL=1 reveals the writer.
# shellcheck disable=SC1091,SC2154,SC2016,SC2034
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/outside_writer.sh"
[ -n "${CONTROL:-}" ] || hide_writers
check_outside_writer renamed 17M 'mv log old' old
[ "$failure_count" = 0 ]
