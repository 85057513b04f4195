#!/bin/bash
# The ranks append records with MPI_File_write_ordered, and Open MPI uses its `individual` component for the shared
# pointer: by the documented hint with Open MPI 5, and by an MCA parameter with Open MPI 4. CONTROL=1 sets neither.
# shellcheck disable=SC1091,SC2154
. "$(dirname "$0")/../../common/common.sh"
options=(--reference respare --kill-steps 40)
[ -n "${CONTROL:-}" ] || export USES_HINT=1
compare_with_mpi hint openmpi5 "${options[@]}" --command "$model" | tee "$work_directory/log"
unset USES_HINT
[ -n "${CONTROL:-}" ] || export OMPI_MCA_sharedfp=individual
compare_with_mpi parameter openmpi "${options[@]}" --command "$model" | tee -a "$work_directory/log"
if grep -q 'SILENTLY WRONG' "$work_directory/log"; then
    echo "the records before the restore are missing from the MPI-IO file"
    exit 1
fi
[ "$(grep -c RIGHT "$work_directory/log")" = 2 ] || exit 2
