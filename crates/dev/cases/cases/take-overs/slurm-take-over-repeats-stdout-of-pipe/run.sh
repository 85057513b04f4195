#!/bin/bash
# As slurm-take-over-omits-stdout-in-pipe, but the reader holds nothing, and the batch host crashes between a write to that pipe and its
# record. CONTROL=1 crashes it after the record.
PRELOAD_SOURCE=$(realpath "$(dirname "$0")/hold_record.c") exec "$(dirname "$0")/../slurm-take-over-omits-stdout-in-pipe/run.sh" "$@"
