#!/bin/bash
# After two restores, a program joins the parts of a shared anonymous mapping, extends one over pages that it has unmapped, or
# discards the modified pages of a private mapping of a removed file. CONTROL=1 kills no node.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/common.sh"
for variant in ${VARIANTS:-split shrunk gap modified}; do
    compare_with_mpi "$variant" mpich --ranks 2 --kill-steps 15,40 --control-without-kills --command "$model" "$variant"
done
exit $((failure_count > 0))
