#!/bin/bash
# A spare joins with another option or environment, and takes over rank 0. It must be refused, or give the same output.
# CONTROL=1 gives it the job's options and environment.
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/job_events.sh"
compile_c
export FORCING=2

for variant in ${VARIANTS:-regions:environment regions:--no-stage-relative-paths image:--mpi-launcher=false}; do
    mkdir -p "$work_directory/$variant/launch" && cd "$work_directory/$variant/launch"
    job_options=(--ranks 2 --checkpoint-interval 500ms --snapshot "${variant%%:*}" --output-directory output)
    close_gate 300
    timeout -s KILL 35 "$respare" run "${job_options[@]}" --spares 0 --events ../events -- "$model" < /dev/null > ../stdout 2> ../stderr &
    job_pid=$!
    wait_until has_event_count ../events epoch_saved 1
    (
        case ${CONTROL:+control}${variant#*:} in
            environment) unset FORCING ;;
            --*) job_options+=("${variant#*:}") ;;
        esac
        timeout -s KILL 35 "$respare" agent --join "${job_options[@]}" -- "$model" < /dev/null &> ../spare.stderr || true
        touch ../spare.exited
    ) &
    wait_until eval 'grep -q "joined as a spare" ../stderr || test -e ../spare.exited'
    wait_until grep -qs 160 output/history
    kill -KILL -- "-$(get_rank_node ../events 0 pid)"
    open_gates
    status=0
    wait $job_pid || status=$?
    wait
    expected="status=0 history=$(seq 80 80 800 | xargs)"
    actual="status=$status history=$(xargs < output/history)"
    printf '%s (accepted_spare_count=%s):\n  expected %s\n  got      %s\n' "$variant" "$(grep -c "joined as a spare" ../stderr)" "$expected" "$actual"
    [ "$actual" = "$expected" ] || failure_count=$((failure_count + 1))
done
exit $((failure_count > 0))
