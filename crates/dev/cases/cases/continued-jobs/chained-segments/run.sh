#!/bin/bash
# A run that continues from the restart files of the previous one, with only the launcher replaced.
. "$(dirname "$0")/../../common/common.sh"
source "$common_directory/job_events.sh"
compile_c
run_two_segments() { mkdir RESTART; "$@" "$model" ${variant:+"$variant"}; echo "status=$?"; cat RESTART/*; "$@" "$model"; cat history; }
reset_restart() { mkdir RESTART; "$@" "$model"; echo 7 | tee RESTART/0 > RESTART/1; "$@" "$model"; }
link_restart_directory() { ln -s "$(mktemp -d "$case_scratch/XXXX")" RESTART; "$@" "$model"; echo "status=$?"; cat RESTART/*; }
send_signal() {
    close_gate 100
    mkdir RESTART; "$@" "$model" wait-for-signal 2> "$PWD.stderr" &
    wait_until grep -qs 'handlers are installed' "$PWD.stderr"
    kill "-$signal_name" $!; open_gates; wait $!; echo "status=$?"; cat RESTART/*
}
# The home directory stands for a scratch file system, since temporary directories have rules of their own.
case_scratch=$(mktemp -d "$HOME/respare-case.XXXXXX")
variant=success
compare_launchers $variant run_two_segments
for variant in exit-42 abort-7; do
    compare_launchers $variant run_two_segments "$(printf '%s\n' 'start at step 0' "status=${variant#*-}" 60 60 'start at step 60' 0 60)"
done
compare_launchers reset-restart reset_restart
compare_launchers linked-restart-directory link_restart_directory
for signal_name in USR1 USR2; do compare_launchers signal-$signal_name send_signal; done
rm -r "$case_scratch"
exit $((failure_count > 0))
