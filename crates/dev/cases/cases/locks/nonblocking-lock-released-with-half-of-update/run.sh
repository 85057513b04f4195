#!/bin/bash
# The case lock-released-with-unpublished-half-of-update, with LOCK_NB.
IS_NONBLOCKING=1 exec "$(dirname "$0")/../lock-released-with-unpublished-half-of-update/run.sh" "$@"
