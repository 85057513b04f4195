#!/bin/bash
# The user rotates two closed logs between a checkpoint and its publication: one beside itself, with a new empty file as
# logrotate creates it, and one out of the launch directory. The parts must hold each line once. CONTROL=1 moves no log.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/job_events.sh"
compile_c
mkdir "$work_directory"/{launch,archive}
cd "$work_directory/launch"
touch blocker a.log.1 ../archive/b.log

close_gate 100
hold_publication blocker
timeout -k 5 90 "$respare" run --ranks 1 --checkpoint-interval 300ms -- "$model" < /dev/null 2> ../stderr &
launcher_pid=$!
wait_until grep -qs 'b 99' b.log
open_gates
wait_for_held_publication
[ -n "${CONTROL:-}" ] || { mv a.log a.log.1; touch a.log; mv b.log ../archive; }
release_publication
status=0
wait "$launcher_pid" || status=$?

[ "$status" = 0 ] || { echo "expected status 0, got $status: $(tail -n 1 ../stderr)"; exit 1; }
touch b.log
diff <(seq -f 'a %g' 0 199; seq -f 'b %g' 0 199) <(cat a.log.1 a.log ../archive/b.log b.log)
