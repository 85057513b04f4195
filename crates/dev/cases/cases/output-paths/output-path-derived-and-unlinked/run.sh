#!/bin/bash
# Files beside an output path act as files beside its name, and a listing does not keep an output path from being
# unlinked or changed.
. "$(dirname "$0")/../../common/common.sh"
compile_c
for variant in siblings unlink; do
    compare_runs $variant --worker-index -1 --kill-steps 20 --command "$model" $variant
done
exit $((failure_count > 0))
