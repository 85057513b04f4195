#!/bin/bash
# Each variant must act as under mpiexec, or end with an error before it has changed the launch directory.
. "$(dirname "$0")/../../common/common.sh"
compile_c
for variant in chmod-mapped-input rename-mapped-input non-utf8-mapping inline-open mknod; do
    mkdir "$work_directory/$variant" && cd "$work_directory/$variant"
    printf old > input; printf x > $'donn\xe9es'
    status=0; actual=$("$respare" run --ranks 1 --output-directory ../$variant-output -- "$model" $variant 2> /dev/null < /dev/null) || status=$?
    echo "$variant: status=$status stdout=$actual input=$(cat input) file_count=$(ls | wc -l)"
    [[ ($status != 0 || $actual = n) && $(cat input) = old && $(ls | wc -l) = 2 ]] || failure_count=$((failure_count + 1))
done
exit $((failure_count > 0))
