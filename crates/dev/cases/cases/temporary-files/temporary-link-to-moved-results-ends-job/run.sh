#!/bin/bash
# The program moves its temporary directory into the launch directory, and leaves a symbolic link under the old name. Epochs
# must still be saved. No node fails. CONTROL=1 gives the link another name.
# shellcheck disable=SC1091,SC2016,SC2154
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/shell_commands.sh"
variant=moved-results
export TMPDIR=$work_directory/scratch LINK_NAME=results${CONTROL:+-link}
mkdir "$TMPDIR" "$work_directory/$variant"
cd "$work_directory/$variant" || exit 2
start_job --ranks 1 --failure-timeout 10s --checkpoint-interval 200ms -- "$model" \
    'mkdir $TMPDIR/results && echo value > $TMPDIR/results/table && mv $TMPDIR/results . &&
     ln -s $PWD/results $TMPDIR/$LINK_NAME && echo saved || exit 2' 'test -e $TMPDIR/end-flag'
(wait_until grep -qE '^saved|no image can be saved|protection is aging' ../stderr) || { kill_job; exit 2; }
refusal_count=$(grep -cE 'no image can be saved|protection is aging' ../stderr) || true
touch "$TMPDIR/end-flag"
exit_status=0
wait "$launcher_pid" || exit_status=$?
[ "$exit_status" = 0 ] || tail -n 1 ../stderr
check_value "status $exit_status, $refusal_count refusals" 'status 0, 0 refusals'
[ "$failure_count" = 0 ]
