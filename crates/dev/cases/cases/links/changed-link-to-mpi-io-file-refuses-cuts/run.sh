#!/bin/bash
# Like restore-reopens-mpi-io-output-through-changed-link, but the program changes the link itself before the first epoch that
# follows its write.
CHANGES_LINK=1 exec "$(dirname "$0")/../restore-reopens-mpi-io-output-through-changed-link/run.sh" "$@"
