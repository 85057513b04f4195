#!/bin/bash
# A node's state never exceeds 86 MiB, so its 2 copies fit --node-memory 200M. 24 MiB move between its two ranks.
# CONTROL=1 moves only 1 MiB.
source "$(dirname "$0")/../../common/common.sh"
mpicc.openmpi -O1 "$case_directory/model.c" -o "$model"
if [ -n "${CONTROL:-}" ]; then moved_mebibytes=1; else moved_mebibytes=24; fi
mkdir "$work_directory/job" && cd "$work_directory/job"
status=0
timeout 100 "$respare" run --ranks 4 --ranks-per-node 2 --node-memory 200M --checkpoint-interval 300ms \
    -- "$model" "$moved_mebibytes" < /dev/null 2> ../stderr || status=$?
grep -E -m 3 'saved epoch|is fenced' ../stderr || true
tail -1 ../stderr
echo "expected status=0 and no fenced node; got status=$status fenced_count=$(grep -c 'is fenced' ../stderr)"
[ "$status" = 0 ] && ! grep -q 'is fenced' ../stderr
