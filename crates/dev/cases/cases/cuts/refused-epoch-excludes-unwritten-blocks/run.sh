#!/bin/bash
# No fault. With --share-unwritten-pages, a program adds two constant tables in consecutive checkpoint intervals. The state then fits
# --node-memory only if both are shared. CONTROL=1 adds the second table two intervals later.
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/job_events.sh"
cc -O2 -I"$include_directory" "$case_directory/model.c" -o "$model" "${link_options[@]}"
mkdir "$work_directory/launch" && cd "$work_directory/launch"
events=$work_directory/events.jsonl
timeout 100 "$respare" run --ranks 1 --parity 1 --spares 1 --checkpoint-interval 1500ms --node-memory 152MiB --share-unwritten-pages \
    --events "$events" -- "$model" "$work_directory" 2> "$work_directory/stderr" &

count_events() { grep -c "\"$1\"" "$events" || true; }
wait_for_epochs() { wait_until has_event_count "$events" epoch_saved $(($(count_events epoch_saved) + $1)); }
has_full_epoch() { grep -qE '"state_bytes":1[0-9]{8}' "$events"; }
has_outcome() { has_full_epoch || has_event_count "$events" epoch_aborted $((aborted_count + 8)); }

wait_until has_event_count "$events" epoch_saved 3
touch "$work_directory/table-1"
if [ -n "${CONTROL:-}" ]; then wait_for_epochs 3; else wait_for_epochs 1; fi
aborted_count=$(count_events epoch_aborted)
touch "$work_directory/table-2"
for _ in $(seq 1200); do has_outcome || sleep 0.05; done
has_full_epoch && actual=saved || actual="$(($(count_events epoch_aborted) - aborted_count)) aborted epochs: $(grep epoch_aborted "$events" | tail -1)"
touch "$work_directory/finish"
wait $!
echo "expected an epoch of the whole state: saved; got: $actual"
[ "$actual" = saved ]
