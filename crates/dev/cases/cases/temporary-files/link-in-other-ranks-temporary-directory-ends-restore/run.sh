#!/bin/bash
# Rank 1 creates a symbolic link or a FIFO in a temporary directory that rank 0 has created. A rank is killed after an
# epoch, and the restore must recreate both. CONTROL=1 creates a regular file.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/job_events.sh"
mpicc.mpich -O1 -I"$common_directory" "$case_directory/model.c" -o "$model"
entry_types=(link fifo)
[ -z "${CONTROL:-}" ] || entry_types=(file)
for entry_type in "${entry_types[@]}"; do
    mkdir -p "$work_directory/$entry_type"/{launch,scratch}
    cd "$work_directory/$entry_type/launch" || exit 2
    close_gate 1
    TMPDIR=$(realpath ../scratch) timeout 100 "$respare" run --ranks 2 --spares 1 --checkpoint-interval 500ms --failure-timeout 10s \
        --events ../events.jsonl -- "$model" "$(realpath ../scratch)" "$entry_type" < /dev/null > ../stdout 2> ../stderr &
    wait_until grep -qs created ../stdout
    wait_until has_event_count ../events.jsonl epoch_saved $(($(grep -c '"epoch_saved"' ../events.jsonl) + 2))
    kill_together "-$(get_rank_node ../events.jsonl 0 pid)"
    wait_until grep -qE 'recovery_completed|job_finished' ../events.jsonl
    open_gates
    status=0
    wait $! || status=$?
    if [ "$status $(tail -1 ../stdout)" = "0 result=0" ]; then echo "$entry_type: RIGHT"; continue; fi
    echo "$entry_type: RESTORE OF THE ENTRY FAILED: status=$status; $(tail -1 ../stderr)"
    failure_count=$((failure_count + 1))
done
exit $((failure_count > 0))
