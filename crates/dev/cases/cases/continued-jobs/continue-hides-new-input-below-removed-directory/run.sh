#!/bin/bash
# Each job reads and removes incoming/, which the user then fills again. CONTROL=1 uses no subdirectory.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/common.sh"
mpicc.mpich -O1 -I"$common_directory" "$common_directory/segmented_model.c" -o "$model" || exit 2
mkdir "$work_directory/launch"
cd "$work_directory/launch" || exit 2
input_directory=incoming/satellite
[ -z "${CONTROL:-}" ] || input_directory=incoming
echo "cat $input_directory/* >> assimilated; rm -rf incoming; LAST_STEP=5 exec $model" > wrapper.sh
for day in 1 2; do
    mkdir -p $input_directory
    echo "day-$day" > "$input_directory/day-$day"
    "$respare" run --ranks 1 --output-directory ../output --continue -- sh wrapper.sh &> ../log < /dev/null || exit 2
done
actual=$(xargs < ../output/assimilated)
[ "$actual" = "day-1 day-2" ] || { echo "WRONG INPUTS: $actual, expected day-1 day-2"; exit 1; }
