#!/bin/bash
# No fault. With --share-unwritten-pages, the ranks run behind a wrapper that is a child subreaper. CONTROL=1 clears that flag.
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/job_events.sh"
mpicc.openmpi -O2 "$common_directory/noisy_state.c" -o "$model"
if [ -n "${CONTROL:-}" ]; then is_subreaper=0; else is_subreaper=1; fi
mkdir "$work_directory/launch" && cd "$work_directory/launch"
events=$work_directory/events.jsonl
touch "$work_directory/grow"
timeout 100 "$respare" run --ranks 1 --parity 1 --spares 1 --node-memory 80MiB --share-unwritten-pages --checkpoint-interval 500ms --events "$events" \
    -- python3 "$case_directory/wrapper.py" $is_subreaper "$model" 32 41 "$work_directory" 45 > "$work_directory/stdout" 2> "$work_directory/stderr" &
count_refusals() { grep -c 'epoch_aborted.*respare-holder' "$events" || true; }
has_outcome() { has_event_count "$events" epoch_saved 8 || (($(count_refusals) >= 2)); }
wait_until has_event_count "$events" epoch_saved 2
wait_until has_outcome
refusal_count=$(count_refusals)
touch "$work_directory/finish"
wait $! || true
echo "expected 8 saved epochs and no refusal; got: $(grep -c epoch_saved "$events") and $refusal_count; $(grep -m 1 respare-holder "$events")"
[ "$refusal_count" = 0 ]
