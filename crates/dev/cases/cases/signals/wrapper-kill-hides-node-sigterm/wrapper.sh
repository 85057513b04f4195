#!/bin/bash
# Passes SIGTERM on to its process group. With CONTROL=1, it passes it only to its child.
if [ "${CONTROL:-}" = 1 ]; then
    trap 'trap "" TERM; kill $!' TERM
else
    trap 'trap "" TERM; kill 0' TERM
fi
"$@" &
wait $! || wait $!
