#!/bin/bash
# readdy/readdy#220, h5py/h5py#1807: an HDF5 file stays open and flushed; a restored rank reopens it.
. "$(dirname "$0")/../../common/common.sh"
read -ra hdf5_options <<< "$(pkg-config --cflags --libs hdf5-serial)"
compile_c "${hdf5_options[@]}"
for variant in default-format latest-format; do compare_runs $variant --separate-output --timeout 30 --dump-command "$model --dump" --command "$model" $variant; done
exit $((failure_count > 0))
