#!/bin/bash
# As publication-hides-time-of-outside-entry, in a directory with 3,000 entries of 100 bytes.
ENTRY_COUNT=3000 exec "$(dirname "$0")/../../outside-changes/publication-hides-time-of-outside-entry/run.sh" "$@"
