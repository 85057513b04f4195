#!/bin/bash
# Two users run agents with the same --seeds in a sticky directory, one after the other. CONTROL=1 uses another port.
# Needs root.
# shellcheck disable=SC1091,SC2154
[ $$ = 1 ] || exec unshare --pid --mount --net --ipc --fork --kill-child --mount-proc "$0" "$@"
source "$(dirname "$0")/../../common/common.sh"
mpicc.openmpi -O1 "$case_directory/model.c" -o "$model"
ip link set lo up
chmod 755 "$work_directory"
mkdir -m 1777 "$work_directory/launch"
cd "$work_directory/launch" || exit 2
umask 077

run_as_user() { HOME=/ setpriv --reuid="$1" --regid="$1" --clear-groups "${@:2}"; }

# run_agent USER_ID PORT TEXT
run_agent() {
    run_as_user "$1" sh -c "head -c 32 /dev/urandom | base64 > secret-$1"
    run_as_user "$1" timeout -s INT 40 "$respare" agent --ranks 1 --parity 0 --spares 0 --seeds "127.0.0.1:$2" \
        --secret-file "secret-$1" -- "$model" "$3" < /dev/null > /dev/null 2> ../stderr
}

port=7000
[ "${CONTROL:-}" != 1 ] || port=7001
run_agent 61002 7000 first || exit 2
if ! run_agent 61001 "$port" second; then
    tail -n 1 ../stderr
    failure_count=1
fi
# The first user opens up their own files, as they would for a colleague who reports that error.
run_as_user 61002 chmod -R a+rwX .respare 2> /dev/null || true
run_agent 61001 "$port" private-text || failure_count=1
if run_as_user 61002 grep -rs private-text .respare | grep private-text; then failure_count=1; fi
[ "$failure_count" = 0 ] || echo "WRONG: the job used another user's job directory"
exit $((failure_count > 0))
