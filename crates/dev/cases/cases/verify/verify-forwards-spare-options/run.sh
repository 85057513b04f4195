#!/bin/bash
# The user replaces `run` with `verify` in a job's command, which has options for spares. The program is correct, so the
# status must be 0. CONTROL=1 omits those options.
source "$(dirname "$0")/../../common/common.sh"
mpicc.mpich -O1 -I"$common_directory" "$common_directory/segmented_model.c" -o "$model"
mkdir "$work_directory/launch"
cd "$work_directory/launch" || exit 2
for options in '--spares 4 --min-extra-nodes 3 --stop-signal USR1' '--spare-command true --spare-cancel-command true'; do
    [ -z "${CONTROL:-}" ] || options=
    status=0
    # shellcheck disable=SC2086
    LAST_STEP=300 RESTART_STEP_COUNT=0 timeout -s KILL 100 "$respare" verify --method kill --restores 2 $options -- "$model" \
        < /dev/null &> ../report || status=$?
    [ $status != 0 ] || continue
    echo "WRONG: $options: status $status: $(grep -v '^respare: run' ../report | head -n 5 | xargs -d '\n')"
    failure_count=$((failure_count + 1))
done
[ "$failure_count" = 0 ]
