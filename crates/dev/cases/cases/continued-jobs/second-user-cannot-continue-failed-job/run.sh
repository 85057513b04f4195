#!/bin/bash
# Two users of one group (umask 002) chain jobs in one output directory. The first user's job is interrupted or killed.
# CONTROL=1 runs all jobs as the first user. It needs root.
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/job_events.sh"
mpicc.openmpi -O1 -I"$common_directory" "$common_directory/segmented_model.c" -o "$model"
chmod 755 "$work_directory"
umask 002
second_user_id=2
[ -z "${CONTROL:-}" ] || second_user_id=1

# execute_job USER_ID LAST_STEP
execute_job() {
    exec setpriv --reuid="$1" --regid=nogroup --clear-groups env HOME="$PWD" LAST_STEP="$2" "$respare" run --ranks 2 \
        --checkpoint-interval 300ms --events "events-$2.jsonl" --output-directory output --continue -- "$model" \
        < /dev/null > "log-$2" 2>&1
}

for signal_name in ${SIGNAL_NAMES:-INT KILL}; do
    install -d -m 2775 -g nogroup "$work_directory/$signal_name"
    cd "$work_directory/$signal_name" || exit 2
    execute_job 1 100000 &
    wait_until has_event_count events-100000.jsonl epoch_saved 3
    kill -"$signal_name" $!
    wait $! 2> /dev/null || true
    for last_step in 200 300; do
        (execute_job $second_user_id $last_step) && continue
        echo "WRONG: the chain cannot continue after SIG$signal_name, status $?: $(tail -n 1 "log-$last_step")"
        failure_count=$((failure_count + 1))
    done
done
exit $((failure_count > 0))
