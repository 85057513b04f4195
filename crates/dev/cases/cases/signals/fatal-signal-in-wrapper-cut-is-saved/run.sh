#!/bin/bash
# Like fatal-signal-in-cut-is-saved, with the signal for the rank's wrapper script.
HAS_WRAPPER=1 exec "$(dirname "$0")/../fatal-signal-in-cut-is-saved/run.sh" "$@"
