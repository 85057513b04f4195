#!/bin/bash
# mpickpt/mana#300, open-mpi/ompi#72: a message is in flight across the checkpoint call.
. "$(dirname "$0")/../../common/common.sh"
compile_c
for variant in blocking-receive polled-receive; do compare_runs $variant --separate-output --timeout 30 --accept-refusal --kill-steps 60 --command "$model" $variant; done
exit $((failure_count > 0))
