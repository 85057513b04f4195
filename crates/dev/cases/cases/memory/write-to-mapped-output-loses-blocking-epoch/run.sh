#!/bin/bash
# No fault. With images in blocking mode, a rank with a small state leaves the cut, and writes to an output that other ranks have
# mapped privately and still copy. CONTROL=1 uses background mode.
source "$(dirname "$0")/../../common/common.sh"
compile_c
if [ -n "${CONTROL:-}" ]; then mode=background; else mode=blocking; fi
mkdir "$work_directory/launch" && cd "$work_directory/launch"
events=$work_directory/events.jsonl status=0
timeout 100 "$respare" run --ranks 3 --parity 1 --spares 1 --checkpoint-mode $mode --checkpoint-interval 200ms --failure-timeout 10s \
    --events "$events" -- "$model" > "$work_directory/stdout" 2> "$work_directory/stderr" || status=$?
expected="0 wrong_count=0 shard_lost_count=0" actual="$status $(cat "$work_directory/stdout") shard_lost_count=$(grep -c shard_lost "$events" || true)"
echo "expected: $expected; got: $actual; $(tail -1 "$work_directory/stderr")"
[ "$actual" = "$expected" ]
