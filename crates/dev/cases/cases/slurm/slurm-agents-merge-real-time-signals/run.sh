#!/bin/bash
# As slurm-real-time-signals-merge, on 3 nodes, whose agents receive the signals with and without their ranks. Needs root.
export NODE_COUNT=3
script_path=$(dirname "$0")/../slurm-real-time-signals-merge/run.sh
SIGNALS_ONLY_TASKS=1 "$script_path" "$@" && "$script_path" "$@"
