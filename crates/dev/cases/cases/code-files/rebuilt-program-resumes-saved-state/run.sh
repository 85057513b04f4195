#!/bin/bash
# The user rebuilds the model with another constant while a job runs, which does not affect a job of
# mpiexec. Then one node is drained. CONTROL=1 omits the drain. A refusal (status 2 or 3) is accepted.
# shellcheck source-path=SCRIPTDIR disable=SC2154
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/job_events.sh"
compile_c -DFORCING=0.002
mv "$model" "$model.second"
compile_c -DFORCING=0.001
mv "$model" "$model.first"
expected="status 0, $(STEP_MICROSECONDS=0 "${mpiexec[@]}" -n 2 "$model.first" < /dev/null)"
for snapshot in ${SNAPSHOTS:-regions}; do
    mkdir "$work_directory/$snapshot" && cd "$work_directory/$snapshot" || exit 2
    install "$model.first" "$model"
    close_gate 400
    "$respare" run --ranks 2 --snapshot "$snapshot" --checkpoint-interval 300ms --events "../$snapshot.jsonl" -- "$model" \
        < /dev/null > ../stdout 2> ../stderr &
    launcher_pid=$!
    wait_until has_event_count "../$snapshot.jsonl" epoch_saved 3
    # Like the linker, install replaces the file with a new inode.
    install "$model.second" "$model"
    [ -n "${CONTROL:-}" ] || timeout 30 "$respare" drain "$(get_rank_node "../$snapshot.jsonl" 1 node)" || true
    open_gates
    exit_status=0
    wait $launcher_pid || exit_status=$?
    tail -n 1 ../stderr
    actual="status $exit_status, $(cat ../stdout)"
    echo "$snapshot: expected: $expected; got: $actual"
    [[ $actual = "$expected" || $exit_status = [23] ]] || failure_count=$((failure_count + 1))
done
exit $((failure_count > 0))
