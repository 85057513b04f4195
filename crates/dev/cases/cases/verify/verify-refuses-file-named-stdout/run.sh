#!/bin/bash
# A program writes the file `stdout` in its launch directory, which `respare run` publishes. `respare verify` must accept
# the same command. CONTROL=1 names the file `output`.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/common.sh"
mpicc.mpich -O1 -I"$common_directory" "$case_directory/model.c" -o "$model"
file_name=stdout
[ -z "${CONTROL:-}" ] || file_name=output
mkdir "$work_directory"/{run,verify}
cd "$work_directory/run" || exit 2
timeout -s KILL 100 "$respare" run --ranks 2 --parity 1 --spares 0 -- "$model" "$file_name" < /dev/null &> ../run.log &&
    [ -s "$file_name" ] || exit 2

cd ../verify || exit 2
if timeout -s KILL 100 "$respare" verify --ranks 2 --restores 1 -- "$model" "$file_name" < /dev/null &> ../verify.log; then
    exit 0
fi
cat ../verify.log
grep -q 'is reserved by respare' ../verify.log || exit 2
echo "VERIFY REFUSES A NAME THAT RUN ACCEPTS"
exit 1
