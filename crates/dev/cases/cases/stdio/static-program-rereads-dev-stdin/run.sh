#!/bin/bash
# With regions, a static program reads a record from each of two opens of /dev/stdin. The second must continue after the
# first, as for the pipe of mpiexec. CONTROL=1 reads descriptor 0 instead.
# shellcheck disable=SC1091,SC2154,SC2016
source "$(dirname "$0")/../../common/common.sh"
cc -static -I"$include_directory" "$case_directory/model.c" "$build_directory/librespare.a" -lm -o "$model" 2> /dev/null
cd "$work_directory" || exit 2
printf '1.5 2.5' > input
actual=$(timeout 60 "$respare" run --ranks 1 --snapshot regions --no-stage-relative-paths -- "$model" < input 2> stderr) ||
    { cat stderr; exit 2; }
echo "expected records: 1.5 2.5; got: $actual"
[ "$actual" = "1.5 2.5" ]
