#!/bin/bash
# Under plain mpiexec, two of three ranks append records to a shared output. After respare_finalize and MPI_Finalize, rank 0
# renames the file, or all ranks call _exit. The file must have all records. CONTROL=1 returns from main at once.
# shellcheck disable=SC1091,SC2154
. "$(dirname "$0")/../../common/common.sh"
compile_c -Wall || exit 2
variants=(rename _exit)
[ "${CONTROL:-}" != 1 ] || variants=(return)
for variant in "${variants[@]}"; do
    cd "$(mktemp -d -p "$work_directory")" || exit 2
    echo header > history
    "${mpiexec[@]}" -n 3 "$model" "$variant" 2> /dev/null || exit 2
    [ "$variant" = rename ] || mv history result
    line_count=$(wc -l < result)
    [ "$line_count" != 21 ] || continue
    echo "$variant: RECORDS MISSING: line_count=$line_count, expected 21"
    failure_count=$((failure_count + 1))
done
exit $((failure_count > 0))
