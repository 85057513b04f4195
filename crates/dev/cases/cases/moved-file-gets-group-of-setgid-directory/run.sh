#!/bin/bash
# Needs root. The program moves a new file and a new directory into a setgid directory. A rename keeps their group.
# The user is no member of the group 3000. CONTROL=1 uses the group 2000, of which the user is one.
# shellcheck disable=SC1091,SC2154,SC2034
source "$(dirname "$0")/../common/common.sh"
source "$common_directory/shell_commands.sh"
chmod 755 "$work_directory"
group=3000
[ -z "${CONTROL:-}" ] || group=2000
install -d -o 1001 -g 100 -m 755 "$work_directory/launch"
cd "$work_directory/launch" || exit 2
install -d -o 1001 -g $group -m 2755 delivery
setpriv --reuid 1001 --regid 100 --groups 2000 env HOME="$work_directory" timeout -s KILL 60 "$respare" run --ranks 1 -- "$model" \
    'umask 027; echo CONFIDENTIAL > result; mkdir results; mv result results delivery' < /dev/null 2> ../stderr || { tail -n 1 ../stderr; exit 2; }
variant="groups of the moved entries"
check_value "$(stat -c %g:%a delivery/result delivery/results | xargs)" "100:640 100:750"
exit $((failure_count > 0))
