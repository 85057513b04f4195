#!/bin/bash
# Needs root, to read as uid 65534. The launch directory has a subdirectory of mode 700, in which the program writes a
# file and appends to an input. CONTROL=1 omits --output-directory.
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/shell_commands.sh"
umask 022
chmod 755 "$work_directory"
mkdir "$work_directory/launch" && cd "$work_directory/launch"
mkdir -m 700 private
echo CONFIDENTIAL-input > private/observations
options=(--output-directory ../output)
[ -z "${CONTROL:-}" ] || options=()
timeout -s KILL 60 "$respare" run --ranks 1 "${options[@]}" -- "$model" \
    'echo CONFIDENTIAL-result > private/result; echo line >> private/observations' < /dev/null 2> /dev/null || exit 2
cd "$work_directory"
matches=$(setpriv --reuid 65534 --regid 65534 --clear-groups grep -rs CONFIDENTIAL launch output || true)
printf 'expected nothing that uid 65534 can read; got:\n%s\n' "${matches:-nothing}"
[ -z "$matches" ]
