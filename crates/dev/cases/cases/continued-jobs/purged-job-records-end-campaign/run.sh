#!/bin/bash
# A scratch purge removes the files of `.respare` that are older than the job's second epoch, as one of 30 days does in a longer
# campaign. The job runs on, so it must still be taken over, and start --on-finish. CONTROL=1 removes nothing.
# shellcheck disable=SC1091,SC2154,SC2317
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/job_events.sh"
mpicc.openmpi -O1 -I"$common_directory" "$common_directory/campaign_model.c" -o "$model"
mkdir "$work_directory/campaign"
cd "$work_directory/campaign" || exit 2

# run_command NAME OPTION...
run_command() {
    local status=0
    timeout -k 5 80 "$respare" run --ranks 2 --parity 1 --checkpoint-interval 500ms --unrecoverable-timeout 20s --events "../$1.jsonl" \
        --on-finish "echo \$RESPARE_EXIT_STATUS >> ../finish-status" "${@:2}" -- "$model" 0 < /dev/null &> "../$1.log" || status=$?
    echo "$status" > "../$1.status"
}
wait_for_epochs() { wait_until has_event_count ../first.jsonl epoch_saved $(($(grep -c epoch_saved ../first.jsonl) + $1)); }
close_gate 30
run_command first &
wait_until has_event_count ../first.jsonl epoch_saved 2
touch ../purge-time
wait_for_epochs 2
[ -n "${CONTROL:-}" ] || find .respare/run-*/.respare -maxdepth 1 -type f ! -newer ../purge-time -printf 'purged %f\n' -delete
# The job has time to notice the loss.
wait_for_epochs 8

run_command second --take-over &
is_decided() { [ -s ../second.status ] || has_event_count ../second.jsonl job_taken_over 1; }
wait_until is_decided
open_gates
wait

[ "$(wc -l < sums.txt)" = 60 ] || { cat ../*.log; exit 1; }
actual="statuses $(cat ../first.status) and $(cat ../second.status), --on-finish with $(cat ../finish-status 2> /dev/null || echo 'no start')"
echo "$actual"
[ "$actual" != "statuses 75 and 0, --on-finish with 0" ] || exit 0
tail -n 1 ../second.log
echo "THE PURGE HAS HIDDEN THE RUNNING JOB"
exit 1
