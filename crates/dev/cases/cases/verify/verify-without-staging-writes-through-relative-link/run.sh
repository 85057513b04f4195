#!/bin/bash
# Under `respare verify --no-stage-relative-paths`, a program writes to a link in the launch directory, whose relative target
# returns there through the link ../current. The user's restart must stay. With CONTROL=1 the same target is absolute.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/common.sh"
MPICC=mpicc.mpich compile_c
mkdir "$work_directory/launch"
ln -s launch "$work_directory/current"
cd "$work_directory/launch" || exit 2
echo old > restart
ln -s "${CONTROL:+$PWD/}../current/restart" latest
STEP_MICROSECONDS=0 timeout -s KILL 100 "$respare" verify --snapshot regions --method step --restores 1 --failure-timeout 20s \
    --no-stage-relative-paths -- "$model" 'echo new > latest' < /dev/null > ../report 2>&1 || { cat ../report; exit 2; }
[ "$(cat restart)" != old ] || exit 0
echo "WRONG: verify has overwritten the user's restart"
exit 1
