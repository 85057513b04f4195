#!/bin/bash
# All nodes of a job are paused for 125 s, which it survives, and --take-over starts in that time. The default of
# --unrecoverable-timeout is part of the fault, so the case cannot be shorter. CONTROL=1 pauses them for 10 s.
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/job_events.sh"
mpicc.openmpi -O1 -I"$common_directory" "$common_directory/campaign_model.c" -o "$model"
mkdir "$work_directory/case" && cd "$work_directory/case" || exit 2

# run_job NAME [OPTION]
run_job() {
    local status=0
    timeout 170 "$respare" run --ranks 2 --parity 1 --checkpoint-interval 1s --events "../$1.jsonl" "${@:2}" -- "$model" 0 \
        < /dev/null > "../$1.stdout" 2> "../$1.stderr" || status=$?
    echo $status > "../$1.status"
}
has_exited() { compgen -G '../*.status' > /dev/null; }
close_gate 20
run_job first &
wait_until has_event_count ../first.jsonl epoch_saved 2
mapfile -t process_groups < <(list_agent_pids ../first.jsonl | sed 's/^/-/')
kill -STOP -- "${process_groups[@]}"
run_job second --take-over &
deadline=$((SECONDS + $([ -n "${CONTROL:-}" ] && echo 10 || echo 125)))
until has_exited || [ $SECONDS -ge $deadline ]; do sleep 0.2; done
kill -CONT -- "${process_groups[@]}"
wait_until has_exited
open_gates
wait
tail -n 1 ../second.stderr
actual="statuses $(cat ../first.status) and $(cat ../second.status)" expected="statuses 75 and 0"
echo "expected: $expected; got: $actual"
[ "$actual" = "$expected" ]
