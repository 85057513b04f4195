#!/bin/bash
# Needs root. The program moves an empty temporary directory, or any directory in an epoch with over 65,536 file events, into
# a setgid directory. A rename keeps its group. The user is no member of the group 3000. CONTROL=1 uses one of the user's.
# shellcheck disable=SC1091,SC2154,SC2034,SC2016
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/shell_commands.sh"
chmod 777 "$work_directory"
group=3000
[ -z "${CONTROL:-}" ] || group=2000
for variant in temporary overflow; do
    install -d -o 1001 -g 100 -m 755 "$work_directory/$variant"
    cd "$work_directory/$variant" || exit 2
    install -d -o 1001 -g $group -m 2755 delivery
    commands='mkdir ../results; mv ../results delivery'
    [ $variant = temporary ] || commands='mkdir results; mv results delivery; python3 -c "
import os
for index in range(33000): os.close(os.open(\"log\", os.O_WRONLY | os.O_CREAT))"'
    setpriv --reuid 1001 --regid 100 --groups 2000 env HOME="$work_directory" timeout -s KILL 120 "$respare" run --ranks 1 \
        --checkpoint-interval never --failure-timeout 60s -- "$model" "umask 027; $commands" < /dev/null 2> ../stderr ||
        { tail -n 1 ../stderr; exit 2; }
    check_value "$(stat -c %g:%a delivery/results)" 100:750
done
exit $((failure_count > 0))
