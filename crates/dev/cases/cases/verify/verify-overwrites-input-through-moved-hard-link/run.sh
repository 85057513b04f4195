#!/bin/bash
# Under verify, the program moves a temporary directory with a hard link to an input into the launch directory, and rewrites that file.
# With CONTROL=1 the file is a copy.
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/job_events.sh"
mpicc.openmpi -O1 -I"$common_directory" "$case_directory/model.c" -o "$model"
mkdir "$work_directory/launch"
cd "$work_directory/launch" || exit 2
echo original > restart
mkdir ../scratch
if [ -n "${CONTROL:-}" ]; then cp restart ../scratch; else ln restart ../scratch; fi
TMPDIR=$work_directory timeout -s KILL 90 "$respare" verify --ranks 2 --restores 2 -- \
    "$model" 'mv ../scratch results && echo new > results/restart' < /dev/null &> ../log ||
    { [ -z "${CONTROL:-}" ] && grep -q "the other name would miss the write" ../log; } || { cat ../log; exit 2; }
[ "$(cat restart)" = original ] || { echo "WRONG: verify has overwritten the user's restart"; exit 1; }
