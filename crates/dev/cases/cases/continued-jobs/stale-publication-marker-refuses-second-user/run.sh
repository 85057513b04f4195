#!/bin/bash
# Two members of a group share a launch directory. The first one's job is killed during a publication, and that user discards it by
# removing JOB_DIRECTORY/.respare, as respare advises if it cannot complete one. After a further job of that user, a job of the
# second user must start. CONTROL=1 omits the removal.
# shellcheck disable=SC1091,SC2154,SC2016
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/shell_commands.sh"
umask 002
chmod 777 "$work_directory"
install -d -m 2775 -g 50000 "$work_directory/launch"
cd "$work_directory/launch"
# create_user_command USER_ID: prints the path of a script that runs respare as that member of the group.
create_user_command() {
    printf '#!/bin/sh\nHOME=%s exec setpriv --reuid=%s --regid=50000 --clear-groups %s "$@"\n' \
        "$work_directory" "$1" "$build_directory/respare" > "$work_directory/respare-$1"
    chmod 755 "$work_directory/respare-$1"
    echo "$work_directory/respare-$1"
}
first_user_command=$(create_user_command 50001)
next_user_command=$(create_user_command 50002)
touch ../stderr
options=(--ranks 1 --parity 1 --spares 0 --failure-timeout 20s)

respare=$first_user_command
kill_during_publication "${options[@]}" --checkpoint-interval 200ms -- "$model" 'echo line >> blocker' 'exit 1'
[ -n "${CONTROL:-}" ] || rm -r .respare/*/.respare
"$first_user_command" run "${options[@]}" -- "$model" true &>> ../stderr < /dev/null || exit 2

status=0
"$next_user_command" run "${options[@]}" -- "$model" true 2> ../next-stderr < /dev/null || status=$?
cat ../next-stderr
if [ "$status" = 0 ]; then echo RIGHT; exit 0; fi
grep -q 'has ended after publishing only a part' ../next-stderr || exit 2
echo 'WRONG: the second user is refused for a publication that no command can complete'
exit 1
