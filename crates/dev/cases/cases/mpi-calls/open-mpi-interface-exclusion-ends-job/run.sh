#!/bin/bash
# The user's mca-params.conf, or a wrapper script, excludes an interface from Open MPI's TCP transport.
# CONTROL=1 has the same value in the job's environment, where respare sees it.
# shellcheck disable=SC1091,SC2154
. "$(dirname "$0")/../../common/common.sh"
export HOME=$work_directory/home
mkdir -p "$HOME/.openmpi"
[ -z "${CONTROL:-}" ] || export OMPI_MCA_btl_tcp_if_exclude=docker0
echo 'btl_tcp_if_exclude = docker0' > "$HOME/.openmpi/mca-params.conf"
compare_with_mpi file openmpi --kill-steps '' --command "$model"
compare_with_mpi file-version-5 openmpi5 --kill-steps '' --command "$model"
rm "$HOME/.openmpi/mca-params.conf"
compare_with_mpi wrapper openmpi --kill-steps '' --command env OMPI_MCA_btl_tcp_if_exclude=docker0 "$model"
[ "$failure_count" = 0 ] || { echo "the job fails with btl_tcp_if_exclude"; exit 1; }
