#!/bin/bash
# Needs root. A user rewrites a file of mode 640, and creates one in a setgid directory. Both have the group 3000, of which
# the user is not a member. Then another member of the user's primary group reads them. CONTROL=1 uses the group 2000.
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/shell_commands.sh"
chmod 755 "$work_directory"

# run_as_user COMMAND...: uid 1001 has the primary group 100, and also the group 2000.
run_as_user() { setpriv --reuid 1001 --regid 100 --groups 2000 env HOME="$work_directory" "$@" < /dev/null; }

group=3000
[ -z "${CONTROL:-}" ] || group=2000
install -d -o 1001 -g 100 -m 755 "$work_directory/launch" && cd "$work_directory/launch"
install -o 1001 -g $group -m 640 /dev/null summary
install -d -o 1001 -g $group -m 2755 delivery
run_as_user timeout -s KILL 60 "$respare" run --ranks 1 -- "$model" \
    'umask 027; echo CONFIDENTIAL > summary; echo CONFIDENTIAL > delivery/result; seq 99999 > delivery/large
     umask 022; mkdir delivery/nested; echo > delivery/nested/result' 2> ../stderr || { tail -n 1 ../stderr; exit 2; }
variant=groups
check_value "$(stat -c %g summary delivery/result | xargs)" "$group $group"
variant=nested
check_value "$(stat -c %g delivery/large delivery/nested delivery/nested/result | xargs) $(find delivery -mindepth 1 -maxdepth 1 -printf '%f\n' | sort | paste -sd ' ')" "$group $group $group large nested result"
variant=readable
check_value "$(setpriv --reuid 1002 --regid 100 --clear-groups grep -ls CONFIDENTIAL summary delivery/result | wc -l) files" "0 files"
exit $((failure_count > 0))
