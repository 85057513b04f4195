#!/bin/bash
# A job is killed while it publishes. The user then prepares the directory for the next job, according to
# the visible files. CONTROL=1 also removes the killed job's state.
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/job_events.sh"
compile_c
command=("$respare" run --ranks 1 --checkpoint-interval 10m --events ../events.jsonl -- "$model")

for variant in remove_output rewrite_pointer; do
    mkdir "$work_directory/$variant" && cd "$work_directory/$variant"
    echo 1 > parameter.txt
    timeout -s KILL 30 "${command[@]}" 0 < /dev/null &> /dev/null
    echo header > blocker
    hold_publication blocker
    "${command[@]}" 1000 < /dev/null &> /dev/null &
    wait_for_held_publication
    { kill -KILL $! && wait $!; } 2> /dev/null || true
    wait_until have_all_agents_exited ../events.jsonl
    release_publication
    [[ -e diagnostic.0 && $(< pointer) = restart.50 ]] || { echo "INVALID CASE: the kill has missed the publication"; exit 2; }

    case $variant in
        remove_output) rm -f diagnostic.* restart.* pointer; echo 2 > parameter.txt; expected="parameter=2 status=0" ;;
        rewrite_pointer) echo restart.50 > pointer; expected="parameter=1 status=0" ;;
    esac
    [ -z "${CONTROL:-}" ] || rm -r .respare
    status=0
    stdout=$(timeout -s KILL 30 "${command[@]}" 0 < /dev/null 2> ../stderr) || status=$?
    echo "$variant: expected $expected, or a refusal; got $stdout status=$status pointer=$(cat pointer 2>&1 || true) files=$(echo restart.*)"
    [ "$stdout status=$status" = "$expected" ] || [ $status = 2 ] || failure_count=$((failure_count + 1))
done
exit $((failure_count > 0))
