#!/bin/bash
# With MPICH 4, a put and a get between two ranks of a shared window must not wait for the window's first rank.
source "$(dirname "$0")/../../common/common.sh"
mpicc.mpich -O1 -w -I"$common_directory" "$case_directory/model.c" -o "$model"
cd "$work_directory" || exit 2
"$build_directory/respare" run --ranks 3 --ranks-per-node 3 --checkpoint-interval never -- "$model" || exit 1
