#!/bin/bash
# Without respare, MPI or a launcher, a program asks for a shared RESPARE_OUTPUT_CREATE of an older file with 1,000 bytes, and
# writes one byte. CONTROL=1 sets the variable with which PMIx identifies a run.
# shellcheck disable=SC1091,SC2154,SC2016
source "$(dirname "$0")/../../common/common.sh"
cc -I"$include_directory" "$case_directory/model.c" -o "$model" "${link_options[@]}"
cd "$work_directory" || exit 2
head -c 1000 /dev/zero > field.bin
[ -z "${CONTROL:-}" ] || export PMIX_NAMESPACE=run
"$model" || exit 2
actual=$(stat -c %s field.bin)
echo "expected length: 1; got: $actual"
[ "$actual" = 1 ]
