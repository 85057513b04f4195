#!/bin/bash
# Between two jobs of a chain, the user renames a prepared directory of restarts to the inputs' name, or
# continues in another prepared launch directory. CONTROL=1 also touches the prepared restart.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/common.sh"
mpicc.mpich -O1 -I"$common_directory" "$case_directory/model.c" -o "$model" || exit 2
run_segment() { "$respare" run --ranks 1 --output-directory ../output "$@" -- "$model" 2>> ../stderr < /dev/null; }
for variant in renamed-directory other-launch-directory; do
    mkdir -p "$work_directory/$variant"/{launch,prepared}/RESTART
    cd "$work_directory/$variant/launch" || exit 2
    echo 0 > RESTART/step
    echo 5000 > ../prepared/RESTART/step
    [ "$(run_segment)" = "start at step 0" ] || exit 2
    if [ $variant = renamed-directory ]; then
        mv RESTART RESTART.old
        mv ../prepared/RESTART RESTART
    else
        cd ../prepared || exit 2
    fi
    [ -z "${CONTROL:-}" ] || touch RESTART/step
    actual=$(run_segment --continue) || exit 2
    [ "$actual" != "start at step 5000" ] || continue
    echo "$variant: CHANGED INPUT IGNORED: $actual, expected step 5000"
    failure_count=$((failure_count + 1))
done
[ "$failure_count" = 0 ]
