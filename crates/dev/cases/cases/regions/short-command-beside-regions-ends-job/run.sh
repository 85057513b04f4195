#!/bin/bash
# With regions, a wrapper without an image repeats `cksum log > sum` beside its model. No node fails.
# With CONTROL=1 the model inherits no pipe, so the wrapper has an image.
# shellcheck disable=SC1091,SC2154,SC2016
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/compare_in_place.sh"
compile_c
pipe_command='exec 7< <(:)'; ! is_control || pipe_command=:
compare_wrapper checksum "$pipe_command"'; : > log.$RANK; $MODEL >> log.$RANK & model_id=$!
    while kill -0 $model_id 2> /dev/null; do cksum log.$RANK > sum.$RANK; sleep 0.01; done
    wait $model_id && cksum log.$RANK > sum.$RANK' --kill-steps '' --job-option=--snapshot=regions --checkpoint-interval 50ms --timeout 90
exit $((failure_count > 0))
