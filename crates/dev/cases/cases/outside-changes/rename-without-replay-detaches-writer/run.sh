#!/bin/bash
# The program appends to a log and renames it in an epoch whose journal overflows. The next line of a process that holds it open must reach it.
# CONTROL=1 stays below the journal's limit.
# shellcheck disable=SC1091,SC2154,SC2016,SC2034
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/outside_writer.sh"
open_count=23000; [ -z "${CONTROL:-}" ] || open_count=10
check_outside_writer overflow 100 "echo last >> log; mv log old; for _ in \$(seq $open_count); do echo >> busy; done" old
[ "$failure_count" = 0 ]
