#!/bin/bash
# As jump-out-of-stat-prevents-epochs, in a program that has created a thread.
[ -n "${CONTROL:-}" ] || export VARIANTS=stat
HAS_THREAD=1 exec "$(dirname "$0")/../jump-out-of-stat-prevents-epochs/run.sh" "$@"
