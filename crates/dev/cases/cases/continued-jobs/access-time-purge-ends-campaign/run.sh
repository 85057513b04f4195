#!/bin/bash
# The records in `.respare` were last accessed 40 days ago. The job must refresh them before a purge by access time, and keep
# the modification time of its claim. It must then be taken over, and start --on-finish. CONTROL=1 ages no record.
# shellcheck disable=SC1091,SC2154,SC2317
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/job_events.sh"
mpicc.openmpi -O1 -I"$common_directory" "$common_directory/campaign_model.c" -o "$model"
mkdir "$work_directory/campaign"
cd "$work_directory/campaign" || exit 2

# run_command NAME OPTION...
run_command() {
    local status=0
    timeout -k 5 100 "$respare" run --ranks 2 --parity 1 --checkpoint-interval 500ms --unrecoverable-timeout 20s --events "../$1.jsonl" \
        --on-finish "echo \$RESPARE_EXIT_STATUS >> ../finish-status" "${@:2}" -- "$model" 0 < /dev/null &> "../$1.log" || status=$?
    echo "$status" > "../$1.status"
}
find_records() { find .respare/run-*/.respare -maxdepth 1 -type f "$@"; }
read_claim_time() { stat -c %y .respare/run-*/.respare/job; }
close_gate 30
run_command first &
wait_until has_event_count ../first.jsonl epoch_saved 2
claim_time=$(read_claim_time)
[ -n "${CONTROL:-}" ] || find_records -exec touch -c -a -d '40 days ago' {} +
for _ in {1..300}; do
    [ -n "$(find_records -atime +30)" ] || break
    sleep 0.1
done
[ "$(read_claim_time)" = "$claim_time" ] || echo "THE CLAIM HAS ANOTHER MODIFICATION TIME" > ../errors
find_records -atime +30 -printf 'PURGED %f\n' -delete >> ../errors

run_command second --take-over &
is_decided() { [ -s ../second.status ] || has_event_count ../second.jsonl job_taken_over 1; }
wait_until is_decided
open_gates
wait

actual="statuses $(cat ../first.status) and $(cat ../second.status), --on-finish with $(cat ../finish-status 2> /dev/null || echo 'no start')"
echo "$actual"
cat ../errors
[ ! -s ../errors ] && [ "$actual" = "statuses 75 and 0, --on-finish with 0" ] && [ "$(wc -l < sums.txt)" = 60 ]
