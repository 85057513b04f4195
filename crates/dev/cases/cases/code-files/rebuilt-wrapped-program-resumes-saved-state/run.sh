#!/bin/bash
# The user rebuilds a model that the job starts through env. A refusal is accepted.
# That does not affect a job of mpiexec. Then one node is killed. CONTROL=1 leaves the program alone.
# shellcheck disable=SC1091,SC2119,SC2154
source "$(dirname "$0")/../../common/common.sh"
source "$(dirname "$0")/../../common/job_events.sh"
compile_c -DFORCING=0.002
mv "$model" "$model.second"
compile_c -DFORCING=0.001
mv "$model" "$model.first"
expected="status 0, $(STEP_MICROSECONDS=0 "${mpiexec[@]}" -n 2 "$model.first" < /dev/null)"
for snapshot in regions image; do
    mkdir "$work_directory/$snapshot" && cd "$work_directory/$snapshot" || exit 2
    install "$model.first" "$model"
    close_gate 400
    "$respare" run --ranks 2 --snapshot $snapshot --checkpoint-interval 300ms --events ../$snapshot.jsonl \
        -- env OMP_NUM_THREADS=1 "$model" < /dev/null > ../stdout 2> ../stderr &
    wait_until has_event_count ../$snapshot.jsonl epoch_saved 3
    [ -n "${CONTROL:-}" ] || install "$model.second" "$model"
    kill -KILL "$(get_rank_node ../$snapshot.jsonl 1 pid)"
    open_gates
    exit_status=0
    wait $! || exit_status=$?
    tail -n 1 ../stderr
    actual="status $exit_status, $(cat ../stdout)"
    echo "$snapshot: expected: $expected; got: $actual"
    [[ $actual = "$expected" || $exit_status = [23] ]] || failure_count=$((failure_count + 1))
done
exit $((failure_count > 0))
