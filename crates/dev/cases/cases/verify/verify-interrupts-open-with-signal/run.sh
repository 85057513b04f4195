#!/bin/bash
# Under `respare verify --no-stage-relative-paths`, a timer's signal must not make the open of a local file fail with EINTR.
# CONTROL=1 omits the option.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/common.sh"
options=(--no-stage-relative-paths); [ -z "${CONTROL:-}" ] || options=()
mpicc.mpich -O1 -D_GNU_SOURCE -I"$common_directory" -o "$model" "$case_directory/model.c" || exit 2
mkdir "$work_directory/launch"
cd "$work_directory/launch" || exit 2
timeout -s KILL 100 "$respare" verify --method kill --restores 1 "${options[@]}" -- "$model" < /dev/null > ../report 2>&1 || true
tail ../report
! grep 'Interrupted system call' ../report
