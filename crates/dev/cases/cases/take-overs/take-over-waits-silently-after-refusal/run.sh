#!/bin/bash
# `chmod -R a+rX` shares the launch directory of a running job, so that `status` refuses its secret. `--take-over` must
# succeed, or else name that cause long before --unrecoverable-timeout. CONTROL=1 changes no mode.
# shellcheck disable=SC1091,SC2154,SC2317
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/job_events.sh"
mpicc.openmpi -O1 -I"$common_directory" "$common_directory/campaign_model.c" -o "$model"
mkdir "$work_directory/campaign"
cd "$work_directory/campaign" || exit 2

# run_command NAME OPTION...
run_command() {
    timeout -k 5 80 "$respare" run --ranks 2 --parity 1 --checkpoint-interval 500ms --events "../$1.jsonl" "${@:2}" \
        -- "$model" 0 < /dev/null &> "../$1.log" || true
}
close_gate 30
run_command first &
wait_until has_event_count ../first.jsonl epoch_saved 2
# The job removes some files meanwhile.
[ -n "${CONTROL:-}" ] || chmod -R a+rX . 2> /dev/null || true
"$respare" status > /dev/null || true

run_command second --take-over &
has_reacted() { grep -qs secret ../second.log || has_event_count ../second.jsonl job_taken_over 1; }
# A command that waits silently has no event.
for _ in $(seq 200); do has_reacted || sleep 0.1; done
status=0
has_reacted || status=1
open_gates
wait
[ "$status" = 0 ] || echo "THE TAKE-OVER HAS WAITED FOR 20 s WITHOUT A MESSAGE; at the job's end it says: $(cat ../second.log)"
exit "$status"
