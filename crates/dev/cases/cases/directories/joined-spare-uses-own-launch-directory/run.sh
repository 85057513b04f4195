#!/bin/bash
# `agent --join --output-directory` starts in another working directory, as it does through ssh. Rank 0
# then moves to that spare, by a crash or a drain. CONTROL=1 starts the spare in the launch directory.
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/job_events.sh"
compile_c
job_options=(--ranks 2 --checkpoint-interval 500ms)

for variant in default:kill separate:kill separate:drain; do
    mkdir -p "$work_directory/$variant"/{case,home} && cd "$work_directory/$variant/case"
    echo 1 > forcing.txt
    # In this variant the other directory is that of another experiment.
    [[ $variant != default:* ]] || { sleep 0.05; echo 100 > ../home/forcing.txt; }
    output_directory=. output_options=()
    [[ $variant != separate:* ]] || output_directory=$PWD/output output_options=(--output-directory "$PWD/output")
    close_gate 400
    timeout -s KILL 35 "$respare" run "${job_options[@]}" --spares 0 "${output_options[@]}" --events ../events -- "$model" \
        < /dev/null 2> ../stderr &
    job_pid=$!
    wait_until has_event_count ../events epoch_saved 1
    job_directory=${output_options[1]:-$(echo "$PWD"/.respare/run-*)}
    (
        [ -n "${CONTROL:-}" ] || cd ../home
        timeout -s KILL 35 "$respare" agent --join "${job_options[@]}" --output-directory "$job_directory" -- "$model" \
            < /dev/null 2> ../spare.stderr || true
        touch ../spare.exited
    ) &
    # A refusal of the spare is right too.
    wait_until eval 'grep -q "joined as a spare" ../stderr || test -e ../spare.exited'
    wait_until grep -qs 2 "$output_directory/history.0"
    case $variant in
        *:kill) kill -KILL -- "-$(get_rank_node ../events 0 pid)" ;;
        *:drain) timeout 20 "$respare" drain "$(get_rank_node ../events 0 node)" "${output_options[@]}" > /dev/null || true ;;
    esac
    open_gates
    status=0
    wait $job_pid || status=$?
    wait
    expected="status=0 history.0=1 2 3 4 5 6 7 8 9 10"
    actual="status=$status history.0=$(cat "$output_directory/history.0" 2> /dev/null | xargs)"
    printf '%s:\n  expected %s\n  got      %s\n' $variant "$expected" "$actual"
    [ "$output_directory" = . ] || [ ! -e history.0 ] || echo "  the launch directory has history.0=$(xargs < history.0)"
    [ "$actual" = "$expected" ] || failure_count=$((failure_count + 1))
done
exit $((failure_count > 0))
