#!/bin/bash
# The program removes a directory. Before that is published, the user delivers a new file into it, so it stays. Several epochs later,
# the program must find that file. With CONTROL=1 the user delivers it after the publication.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/job_events.sh"
mpicc.openmpi -O1 "$common_directory/file_operations.c" -o "$model"
operations=$work_directory/operations
printf '%s\n' '0 sh echo 1 >> blocker && rm -r inbox' 'await 1' 'await 2' 'await 3' '0 sh cat inbox/second > result' > "$operations"
mkdir -p "$work_directory/launch/inbox"
cd "$work_directory/launch" || exit 2
echo first > inbox/first
echo header > blocker

deliver_file() { mkdir -p inbox && echo second > inbox/second; }

hold_publication blocker
timeout -k 5 100 "$respare" run --ranks 1 --failure-timeout 20s --checkpoint-interval 300ms -- "$model" "$operations" "$PWD.release" \
    < /dev/null > "$PWD.stdout" 2> "$PWD.stderr" &
job_pid=$!
wait_for_held_publication
[ -n "${CONTROL:-}" ] || deliver_file
release_publication
# The stdout of an epoch follows all of its files.
for index in 1 2 3; do
    wait_until grep -qs "await $index" "$PWD.stdout"
    [[ -z ${CONTROL:-} || $index != 1 ]] || deliver_file
    echo >> "$PWD.release"
done
wait "$job_pid" || { echo "FAILED: status=$?"; tail -n 1 "$PWD.stderr"; exit 1; }
[ "$(cat inbox/second)" = second ] || { echo "LOST: inbox/second is not published"; exit 1; }
[ "$(cat result)" = second ] || { echo "WRONG: the user's file stays hidden from the program"; grep 'cat:' "$PWD.stderr"; exit 1; }
