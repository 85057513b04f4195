#!/bin/bash
# The wrapper script of one rank sends SIGTERM to its process group when it exits. CONTROL=1 signals only its child.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/common.sh"
mpicc.openmpi -O1 -I"$common_directory" "$case_directory/model.c" -o "$model" || exit 2
cd "$work_directory" || exit 2
command=(bash "$case_directory/wrapper.sh" "$model")
expected=$(setsid --wait timeout 20 "${mpiexec[@]}" -n 2 "${command[@]}" < /dev/null) || exit 2
status=0
actual=$(setsid --wait timeout --signal=INT --kill-after=5 30 "$respare" run --ranks 2 --parity 1 --spares 1 --replace-nodes \
    --events events.jsonl -- "${command[@]}" < /dev/null 2> stderr) || status=$?
fence_count=$(grep -c '"node_fenced"' events.jsonl) || true
echo "expected status=0 fence_count=0 stdout=$expected; got status=$status fence_count=$fence_count stdout=$actual"
[[ $status = 0 && $fence_count = 0 && $actual = "$expected" ]]
