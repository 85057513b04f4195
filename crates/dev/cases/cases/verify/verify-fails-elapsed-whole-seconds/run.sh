#!/bin/bash
# A correct program prints "Elapsed time: 2 seconds", which --trust-labels must accept. CONTROL=1 labels the number "Wall time".
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/common.sh"
mpicc.openmpi "$case_directory/model.c" -o "$model" || exit 2
mkdir "$work_directory/launch" && cd "$work_directory/launch" || exit 2
label=Elapsed
[ -z "${CONTROL:-}" ] || label=Wall
"$respare" verify --ranks 2 --restores 4 --trust-labels -- "$model" $label < /dev/null
