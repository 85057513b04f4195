#!/bin/bash
# dmtcp/dmtcp#1246: the permission bits of output files survive a restore.
. "$(dirname "$0")/../../common/common.sh"
compile_c
compare_runs modes --separate-output --timeout 30 --command "$model"
exit $((failure_count > 0))
