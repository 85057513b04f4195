#!/bin/bash
# A program removes a FIFO under `verify`, and under `run --output-directory`. CONTROL=1 uses a regular file.
source "$(dirname "$0")/../../common/common.sh"
mpicc.openmpi -O1 -I"$common_directory" "$case_directory/model.c" -o "$model"
mkdir "$work_directory/launch"
cd "$work_directory/launch" || exit 2

check_command() {
    rm -f commands
    if [ -n "${CONTROL:-}" ]; then touch commands; else mkfifo commands; fi
    timeout -s KILL 45 "$respare" "$@" --ranks 2 -- "$model" < /dev/null &> ../log || { cat ../log; exit 2; }
    [ ! -e commands ] || return 0
    echo "WRONG: the user's FIFO is removed by respare $*"
    failure_count=$((failure_count + 1))
}
check_command verify --restores 2
check_command run --output-directory ../output
exit $((failure_count > 0))
