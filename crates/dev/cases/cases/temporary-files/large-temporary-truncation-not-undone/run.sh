#!/bin/bash
# The case large-temporary-removal-before-mpi-init-not-undone, with a truncation in place of the removal.
IS_TRUNCATED=1 exec "$(dirname "$0")/../../repeated-initialization/large-temporary-removal-before-mpi-init-not-undone/run.sh" "$@"
