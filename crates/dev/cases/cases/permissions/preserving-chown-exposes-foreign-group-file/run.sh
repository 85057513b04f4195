#!/bin/bash
# The program updates files of the group 3000 and mode 640, and preserves their ownership with the values of stat. They must keep
# that group. Needs root. The user is no member of that group. CONTROL=1 uses the group 2000, of which the user is one.
# shellcheck disable=SC1091,SC2154,SC2034,SC2016
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/shell_commands.sh"
chmod 755 "$work_directory"
group=3000
[ -z "${CONTROL:-}" ] || group=2000
install -d -o 1001 -g 100 -m 755 "$work_directory/launch"
cd "$work_directory/launch" || exit 2
install -d -o 1001 -g $group -m 2755 delivery
for name in preserved reference refused; do install -o 1001 -g $group -m 640 /dev/null delivery/$name; done
setpriv --reuid 1001 --regid 100 --groups 2000 env HOME="$work_directory" timeout -s KILL 60 "$respare" run --ranks 1 \
    --checkpoint-interval never -- "$model" 'cd delivery; echo line >> preserved; chown "$(stat -c %u:%g preserved)" preserved
    echo line > new; chgrp --reference new reference; ! chown 1002:100 refused || exit 2' < /dev/null 2> ../stderr ||
    { tail -n 1 ../stderr; exit 2; }
for variant in preserved reference refused; do check_value "$(stat -c %g "delivery/$variant")" $group; done
exit $((failure_count > 0))
