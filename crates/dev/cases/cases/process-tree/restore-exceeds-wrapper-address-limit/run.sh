#!/bin/bash
# A wrapper sets `ulimit -v` to 40 MiB above what respare reports as the rank's need, so epochs are saved. The worker is killed. A refusal
# of the first epoch would also be right. CONTROL=1 sets the same limit before `respare run`.
# shellcheck disable=SC1091,SC2154,SC2317
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/job_events.sh"
cc -O2 -I"$include_directory" "$case_directory/../../memory/restore-exceeds-address-limit/model.c" -o "$model" "${link_options[@]}"
mkdir "$work_directory/launch"
cd "$work_directory/launch" || exit 2
events=$work_directory/events.jsonl

# run_job LIMIT_MIB
run_job() (
    [ -z "${CONTROL:-}" ] || ulimit -S -v $(($1 << 10))
    exec timeout 100 "$respare" run --ranks 1 --parity 1 --spares 1 --checkpoint-interval 300ms --failure-timeout 10s --events "$events" \
        -- sh -c "ulimit -S -v $(($1 << 10)); exec $model $work_directory/release" < /dev/null > ../stdout 2> ../stderr
)

run_job 420 || true
required_mib=$(sed -nE 's/.*has mapped ([0-9]+)\.[0-9] MiB, and its snapshot of ([0-9]+)\.[0-9] MiB.*/\1 + \2/p' ../stderr | tail -1)
[ -n "$required_mib" ] || { tail -1 ../stderr; exit 2; }
rm "$events"
run_job $((required_mib + 40)) &
has_started() { has_event_count "$events" epoch_saved 1 || has_event_count "$events" job_finished 1; }
wait_until has_started
expected="2 "
if has_event_count "$events" epoch_saved 1; then
    expected="0 wrong_count=0"
    kill_together "-$(get_rank_node "$events" 0 pid)"
    wait_until grep -qE 'recovery_completed|job_finished' "$events"
fi
touch ../release
status=0
wait $! || status=$?
actual="$status $(cat ../stdout)"
[ "$actual" != "$expected" ] || { echo "RIGHT: $actual"; exit 0; }
echo "RESTORE UNDER THE WRAPPER'S LIMIT FAILED: expected $expected; got $actual; $(tail -1 ../stderr)"
exit 1
