#!/bin/bash
# A section of the colon form has -wdir and -x. The files must be those of mpiexec, also after the loss of its worker.
# An unknown option must be refused by name.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/job_events.sh"
cd "$work_directory" || exit 2
mkdir -p {plain,with-count,without-count}/launch/ice control
for name in ocean seaice; do
    mpicc.openmpi -O1 -D_GNU_SOURCE -DCOMPONENT_NAME="\"$name\"" -I"$common_directory" "$case_directory/model.c" -o $name
done
export FINISH_PATH=$work_directory/control/finish
second_section=(-wdir ice -n 1 -x COEFFICIENT=0.25 ../../../seaice)
touch "$FINISH_PATH"
env -C plain/launch "${mpiexec[@]}" -n 2 ../../ocean : "${second_section[@]}" < /dev/null || exit 2

# run_job LABEL FIRST_SECTION...
run_job() {
    env -C "$1/launch" "$respare" run --ranks 3 --parity 1 --checkpoint-interval 200ms --events "$work_directory/$1.jsonl" \
        --unprotected-directory "$work_directory/control" -- "${@:2}" : "${second_section[@]}" < /dev/null
}

run_job without-count ../../ocean || exit 1
diff -r plain without-count || exit 1

rm "$FINISH_PATH"
run_job with-count -n 2 ../../ocean &
wait_until has_event_count with-count.jsonl epoch_saved 2
kill -KILL "$(get_rank_node with-count.jsonl 2 pid)"
wait_until has_event_count with-count.jsonl recovery_completed 1
touch "$FINISH_PATH"
wait $! && diff -r plain with-count || exit 1

second_section=(--ntasks 1 ../../seaice)
status=0
run_job without-count ../../ocean 2> stderr || status=$?
[ $status = 2 ] && grep -q -e 'option --ntasks' stderr
