#!/bin/bash
# The report of a job in the colon form must be titled with a program's name. CONTROL=1 runs one program.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/common.sh"
mpicc.openmpi -DSTEP_COUNT=1 -I"$common_directory" "$common_directory/result_writer.c" -o "$model"
command=(-n 1 "$model" : -n 1 "$model")
[ -z "${CONTROL:-}" ] || command=("$model")
mkdir "$work_directory/launch" && cd "$work_directory/launch" || exit 2
"$respare" run --ranks 2 --events ../events.jsonl -- "${command[@]}" < /dev/null > /dev/null 2>&1
title=$("$respare" report --output - ../events.jsonl | grep -o '<title>[^<]*' | head -n 1)
echo "expected a title with the name model; got $title"
[[ $title == *"model + model"* ]]
