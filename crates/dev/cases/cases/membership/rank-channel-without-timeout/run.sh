#!/bin/bash
# A Rust job hangs if the network drops the packets of one rank-to-rank connection. Needs root, nft and ss.
. "$(dirname "$0")/../../common/common.sh"
compile_rust
unshare --net sh -c 'ip link set lo up && exec "$@"' sh \
    python3 "$case_directory/drop_connection.py" "$build_directory" "$work_directory/job" "$model"
