#!/bin/bash
# The user compresses a closed log between a checkpoint and its publication. The job must continue, and the parts must hold
# each line once. The same holds for a log that is copied and emptied. CONTROL=1 changes no log.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/job_events.sh"
mpicc.openmpi -O1 -I"$common_directory" "$case_directory/../log-moved-before-publication-ends-job/model.c" -o "$model"
mkdir "$work_directory/launch"
cd "$work_directory/launch"
touch blocker

close_gate 100
hold_publication blocker
timeout -k 5 90 "$respare" run --ranks 1 --checkpoint-interval 300ms -- "$model" < /dev/null 2> ../stderr &
launcher_pid=$!
wait_until grep -qs 'b 99' b.log
open_gates
wait_for_held_publication
[ -n "${CONTROL:-}" ] || { gzip a.log; gzip --keep b.log; : > b.log; }
release_publication
wait "$launcher_pid" || { echo "THE JOB HAS ENDED: $(tail -n 1 ../stderr)"; exit 1; }
shopt -s nullglob
diff <(seq -f 'a %g' 0 199) <(zcat -f a.log.g[z] a.lo[g])
diff <(seq -f 'b %g' 0 199) <(zcat -f b.log.g[z] b.lo[g])
