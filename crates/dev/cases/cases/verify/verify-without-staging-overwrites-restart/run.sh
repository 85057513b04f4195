#!/bin/bash
# `respare verify --no-stage-relative-paths` runs a program that replaces its restart. That file must keep its content,
# or verify must refuse the option. CONTROL=1 omits the option.
source "$(dirname "$0")/../../common/common.sh"
MPICC=mpicc.mpich compile_c
options=(--no-stage-relative-paths); [ -z "${CONTROL:-}" ] || options=()
mkdir "$work_directory/launch"
cd "$work_directory/launch" || exit 2
expected='7 0x1p-1'
echo "$expected" > restart
status=0
timeout -s KILL 100 "$respare" verify --snapshot regions --restores 1 "${options[@]}" -- "$model" \
    < /dev/null > ../report 2>&1 || status=$?
[ $status -le 2 ] || { echo "INVALID CASE: status $status: $(tail -n 3 ../report)"; exit 2; }
echo "status $status: $(tail -n 1 ../report)"
[ "$(cat restart)" != "$expected" ] || exit 0
echo "WRONG: restart has '$(cat restart)', expected '$expected'"
exit 1
