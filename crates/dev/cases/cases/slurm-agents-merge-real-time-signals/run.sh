#!/bin/bash
# As slurm-real-time-signals-merge, on 3 nodes, whose agents receive the signals. Needs root.
NODE_COUNT=3 exec "$(dirname "$0")/../slurm-real-time-signals-merge/run.sh" "$@"
