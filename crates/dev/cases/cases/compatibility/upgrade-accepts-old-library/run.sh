#!/bin/bash
# A program greets its agent as librespare.a of 64bc346 does, whose other messages have another layout. The agent must
# refuse it with the advice to build it again. CONTROL=1 runs a program that is linked to this build's library.
source "$(dirname "$0")/../../common/common.sh"
[ -z "${CONTROL:-}" ] || link_options=("$build_directory/librespare.a")
MPICC=mpicc.mpich compile_c
command=("$model"); [ -n "${CONTROL:-}" ] || command=(python3 "$case_directory/old_greeting.py")
mkdir "$work_directory/launch"
cd "$work_directory/launch" || exit 2
status=0
timeout -s KILL 100 "$respare" run --ranks 1 --snapshot regions -- "${command[@]}" < /dev/null &> ../log || status=$?
cat ../log
if [ -n "${CONTROL:-}" ]; then exit $((status != 0)); fi
[ $status != 0 ] && grep -q 'build the program against' ../log
