#!/bin/bash
# Needs root, to read as the user nobody. The launch directory has mode 755, the umask is 022, and all output
# is private. CONTROL=1 runs the program with mpiexec.
source "$(dirname "$0")/../../common/common.sh"
compile_c
umask 022
chmod 755 "$work_directory"
mkdir -m 700 "$work_directory/private"
mkdir "$work_directory/case" && cd "$work_directory/case"
launcher=("$respare" run --ranks 1 --checkpoint-interval 300ms --)
[ -z "${CONTROL:-}" ] || launcher=("${mpiexec[@]}" -n 1)

matches=$({ timeout -s KILL 60 "${launcher[@]}" "$model" < /dev/null &> ../private/log || echo "INVALID CASE: status $?" >&2; } |
    setpriv --reuid 65534 --regid 65534 --clear-groups /usr/bin/python3 -c \
        "$(< "$common_directory/list_readable_files.py")" CONFIDENTIAL . ../private | sort -u -k 1,1)
printf 'expected no output that uid 65534 can read; got:\n%s\n' "${matches:-none}"
[ -z "$matches" ]
