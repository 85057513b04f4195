#!/bin/bash
# Two members of a group share a launch directory. The first one's job is killed while it publishes a saved epoch, and the
# second one starts the next segment. That job must see the whole epoch, or be refused. With CONTROL=1, the first user starts it.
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
[ -z "${CONTROL:-}" ] || next_user_command=$first_user_command
touch ../stderr
options=(--ranks 1 --parity 1 --spares 0 --failure-timeout 20s)

respare=$first_user_command
"$respare" run "${options[@]}" -- "$model" 'echo 1 > history; echo 1 > restart' &>> ../stderr < /dev/null || exit 2
kill_during_publication "${options[@]}" --checkpoint-interval 200ms -- "$model" \
    'echo 2 >> history; echo line >> blocker; echo 2 > restart' 'exit 1'
[ "$(xargs < history) / $(cat restart)" = '1 2 / 1' ] || { echo 'INVALID CASE: the epoch is not partly published'; exit 2; }

status=0
"$next_user_command" run "${options[@]}" -- "$model" \
    'segment=$(($(cat restart) + 1)); echo $segment >> history; echo $segment > restart' 2> ../next-stderr < /dev/null || status=$?
cat ../next-stderr
result="$(xargs < history) / $(cat restart)"
if [ "$status $result" = '0 1 2 3 / 3' ] || [ "$status $result" = '2 1 2 / 1' ]; then echo RIGHT; exit 0; fi
echo "expected history / restart '1 2 3 / 3', or status 2; got '$result' with status $status"
[ "$status" = 0 ] || exit 2
echo 'WRONG: the program has started on a partly published epoch'
exit 1
