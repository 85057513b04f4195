#!/bin/bash
# The program of linked-scratch-directory-with-regions writes through its link before the restores. CONTROL=1 writes after them.
[ -n "${CONTROL:-}" ] || export FIRST_STEP=0
CONTROL='' exec "$(dirname "$0")/../linked-scratch-directory-with-regions/run.sh" "$@"
