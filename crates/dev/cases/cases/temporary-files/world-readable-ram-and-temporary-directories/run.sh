#!/bin/bash
# Needs root, to read as the user nobody. The launch directory has mode 700 and the input mode 600, with
# umask 022. Under mpiexec no other user can read that data. CONTROL=1 sets umask 077.
source "$(dirname "$0")/../../common/common.sh"
compile_c
ram_directory=$(mktemp -d /dev/shm/respare-case.XXXXXX)
trap 'rm -rf "$work_directory" "$ram_directory"' EXIT
chmod 755 "$work_directory"
# These two directories have the mode of /dev/shm and /tmp.
chmod 1777 "$ram_directory"
mkdir -m 1777 "$work_directory/tmp"
mkdir -m 700 "$work_directory/case" && cd "$work_directory/case"
(umask 077; echo CONFIDENTIAL > input.txt)
if [ -n "${CONTROL:-}" ]; then umask 077; else umask 022; fi

# check_command LABEL SUBCOMMAND ARGUMENT...
check_command() {
    local matches
    matches=$({ TMPDIR=$work_directory/tmp timeout -s KILL 60 "$respare" "$2" --ranks 1 --ram-directory "$ram_directory" "${@:3}" \
            > stdout 2> stderr || echo "INVALID CASE: status $?: $(tail -n 2 stdout stderr)" >&2; } |
        (cd / && setpriv --reuid 65534 --regid 65534 --clear-groups /usr/bin/python3 -c \
            "$(< "$common_directory/list_readable_files.py")" CONFIDENTIAL "$ram_directory" "$work_directory"))
    printf '%s: expected no file that uid 65534 can read; got:\n%s\n' "$1" "${matches:-none}"
    [ -z "$matches" ] || failure_count=$((failure_count + 1))
}

check_command stdin run -- "$model" stdin < input.txt
check_command verify verify --restores 1 -- "$model" < /dev/null
exit $((failure_count > 0))
