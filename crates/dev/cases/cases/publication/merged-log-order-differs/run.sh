#!/bin/bash
# Each rank sends stdout and stderr to one file. The order of its text must be that under each library's mpiexec.
# shellcheck disable=SC1091,SC2154,SC2016,SC2119
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/compare_in_place.sh"
compile_unmodified
compare_in_place shared --command "$model" shared

export STEP_MICROSECONDS=0
for mpi in openmpi mpich; do
    MPICC=mpicc.$mpi compile_unmodified
    [ $mpi = openmpi ] || mpiexec=(mpiexec.mpich)
    for variant in shared late wrapper; do
        command=("$model" "$variant")
        [ $variant != wrapper ] || command=(sh -c 'exec "$MODEL" wrapper > "log.${PMI_RANK:-$PMIX_RANK}" 2>&1')
        cd "$(mktemp -d "$work_directory/$mpi-$variant.XXXX")" && mkdir plain protected || exit 2
        env -C plain "${mpiexec[@]}" -n 2 "${command[@]}" < /dev/null || exit 2
        env -C protected "$respare" run --ranks 2 -- "${command[@]}" < /dev/null
        diff -r -q plain protected || { echo "WRONG ORDER: $mpi, $variant"; failure_count=$((failure_count + 1)); }
    done
done
exit $((failure_count > 0))
