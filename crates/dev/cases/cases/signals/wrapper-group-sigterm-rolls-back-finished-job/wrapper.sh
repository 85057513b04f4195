#!/bin/bash
# Rank 0 runs a monitor in the background, and ends it with `kill 0` after the program.
if [ "${RESPARE_RANK:-${OMPI_COMM_WORLD_RANK:-}}" = 0 ]; then
    sleep 100 > /dev/null 2>&1 &
    target=0
    [ -z "${CONTROL:-}" ] || target=$!
    trap 'trap "" TERM; kill "$target"' EXIT
fi
"$@"
