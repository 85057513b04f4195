#!/bin/bash
# A program with regions removes its link of a file in ~/.cache, rewrites that file, and links it again. Its rank dies before the next
# checkpoint. The repeated step must read the version that the link had at the checkpoint. CONTROL=1 omits the kill.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/job_events.sh"
compile_c
mkdir -p "$work_directory"/{home/.cache,launch,temporary}
cd "$work_directory/launch" || exit 2
export HOME=$work_directory/home TMPDIR=$work_directory/temporary RELEASE_PATH=$work_directory/release
close_gate 5
timeout -k 5 60 "$respare" run --ranks 1 --snapshot regions --checkpoint-interval 100ms --events ../events.jsonl \
    -- "$model" < /dev/null > ../stdout 2> ../stderr &
wait_until grep -qs '"epoch_saved".*"step":5,' ../events.jsonl
open_gates
wait_until grep -q installed ../stderr
if [ -z "${CONTROL:-}" ]; then
    kill -KILL "$(grep '"rank_started"' ../events.jsonl | grep -oP '"pid": ?\K[0-9]+')"
    wait_until has_event_count ../events.jsonl rank_started 2
fi
touch "$RELEASE_PATH"
wait $! || { cat ../stderr; exit 2; }
versions=$(xargs < ../stdout)
[ "$versions" = "1 1 1 1 1 1 2 2" ] || { echo "A STEP HAS READ A LATER VERSION: $versions"; exit 1; }
echo RIGHT
