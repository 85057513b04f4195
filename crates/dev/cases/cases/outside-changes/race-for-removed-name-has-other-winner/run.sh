#!/bin/bash
# Rank 0's wrapper removes an earlier job's "elected", and the wrappers then elect one rank with mkdir. Rank 1 is late only
# before the restore. Rank 0 must stay elected. CONTROL=1 omits the earlier job's directory.
# shellcheck disable=SC1091,SC2154,SC2016
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/compare_in_place.sh"
compile_unmodified
is_control || mkdir -p "$work_directory"/run/{plain,protected}/elected
wrapper='RANK=${RESPARE_RANK:-$OMPI_COMM_WORLD_RANK}
    if [ $RANK = 0 ]; then rm -rf elected; touch ready; fi
    until [ -e ready ]; do sleep 0.02; done
    if grep -qs "node_fence[d]" ../protected.events.jsonl; then [ $RANK = 1 ] || sleep 1
    else until [ $RANK = 0 ] || [ -e elected ]; do sleep 0.02; done; fi
    mkdir elected 2> /dev/null && is_elected=1
    "$MODEL"; echo "is_elected=$is_elected" > result$RANK'
python3 "$common_directory/compare_runs.py" "$build_directory" "$work_directory/run" --kill-steps 60 \
    --command bash -c "$wrapper" 2>&1 | tee "$work_directory/result"
if grep -q '^RIGHT' "$work_directory/result"; then exit 0; fi
grep -q '^SILENTLY WRONG' "$work_directory/result" || exit 2
echo "the repeated wrapper elected another rank"
exit 1
