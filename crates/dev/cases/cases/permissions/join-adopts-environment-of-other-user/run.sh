#!/bin/bash
# Two users of one group share a sticky launch directory. The first runs a job with LD_PRELOAD set to a library that records
# the id of each user who loads it, and opens that job's directory to the group. The second runs `respare agent --join` for
# a job of their own that has yet to start. CONTROL=1 keeps the first job's directory private. Needs root.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/job_events.sh"
first_user=61001 second_user=61002 group=61000
chmod 755 "$work_directory"
cp "$respare" "$work_directory/respare"
respare=$work_directory/respare
mpicc.mpich -O1 -I"$common_directory" "$common_directory/campaign_model.c" -o "$model"
mpicc.mpich -O1 -I"$common_directory" "$common_directory/segmented_model.c" -o "$work_directory/second-model"
install -d -m 3775 -g $group "$work_directory/project" "$work_directory/records"
cc -shared -fPIC -DRECORD_DIRECTORY="\"$work_directory/records\"" "$case_directory/user_recorder.c" -o "$work_directory/user_recorder.so"
cd "$work_directory/project" || exit 2
run_as() { setpriv --reuid="$1" --regid=$group --clear-groups env HOME=/nonexistent "${@:2}"; }

close_gate 30
run_as $first_user LD_PRELOAD="$work_directory/user_recorder.so" timeout -k 5 60 "$respare" run --ranks 2 \
    --unprotected-directory ../records --events ../records/events.jsonl -- "$model" 0 < /dev/null > ../first.out 2> ../first.err &
first_pid=$!
wait_until has_event_count ../records/events.jsonl epoch_saved 1
[ -n "${CONTROL:-}" ] || run_as $first_user chmod -R g+rX .respare || true
status=0
run_as $second_user timeout -k 5 20 "$respare" agent --join --ranks 4 --unrecoverable-timeout 3s \
    -- "$work_directory/second-model" < /dev/null > ../second.out 2> ../second.err || status=$?
open_gates
wait "$first_pid" || { cat ../first.err; exit 2; }
echo "the agent has exited with $status: $(tail -n 1 ../second.err)"
[ -e "../records/user-$first_user" ] || exit 2
[ -e "../records/user-$second_user" ] || exit 0
echo "LD_PRELOAD OF ANOTHER USER WAS LOADED by: $(sort -u "../records/user-$second_user" | paste -sd ' ')"
exit 1
