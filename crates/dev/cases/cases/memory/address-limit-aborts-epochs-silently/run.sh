#!/bin/bash
# `ulimit -v` is 16 to 24 MiB above what respare reports as the rank's need. The job must save an epoch or refuse the state,
# and not abort every epoch as outgrown. CONTROL=1 leaves 60 MiB.
# shellcheck disable=SC1091,SC2154,SC2317
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/job_events.sh"
cc -O2 -I"$include_directory" "$case_directory/../restore-exceeds-address-limit/model.c" -o "$model" "${link_options[@]}"
mkdir "$work_directory/launch"
cd "$work_directory/launch" || exit 2
max_abort_count=4 margins_mib=(20 16 24)
[ -z "${CONTROL:-}" ] || margins_mib=(60)

has_repeated_aborts() { [ "$(grep -c 'outgrown background mode' ../events.jsonl)" -ge $max_abort_count ]; }
has_result() { has_repeated_aborts || grep -qE '"(epoch_saved|job_finished)"' ../events.jsonl; }

# run_job LIMIT_MIB
run_job() {
    rm -f ../release
    : > ../events.jsonl
    (
        ulimit -S -v $(($1 << 10))
        exec timeout 100 "$respare" run --ranks 1 --parity 1 --spares 0 --checkpoint-interval 300ms --failure-timeout 10s \
            --events ../events.jsonl -- "$model" ../release < /dev/null > /dev/null 2> ../stderr
    ) &
    wait_until has_result
    touch ../release
    wait $! || true
}

run_job 420
required_mib=$(sed -nE 's/.*has mapped ([0-9]+)\.[0-9] MiB, and its snapshot of ([0-9]+)\.[0-9] MiB.*/\1 + \2/p' ../stderr | tail -1)
[ -n "$required_mib" ] || { tail -1 ../stderr; exit 2; }
for margin_mib in "${margins_mib[@]}"; do
    run_job $((required_mib + margin_mib))
    if has_repeated_aborts; then
        echo "EVERY EPOCH IS ABORTED AS OUTGROWN: margin_mib=$margin_mib; $(tail -2 ../stderr)"
        exit 1
    fi
done
