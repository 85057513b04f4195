#!/bin/bash
# A tool calls _exit in a signal handler on an alternate stack of 8,192 bytes, the traditional SIGSTKSZ. It must exit with its own
# status. With CONTROL=1 the stack has 65,536 bytes.
# shellcheck disable=SC1091,SC2034,SC2154
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/shell_commands.sh"
cc -O1 -Wl,-z,now "$case_directory/tool.c" -o "$work_directory/tool"
stack_bytes=8192
[ -z "${CONTROL:-}" ] || stack_bytes=65536
script="for name in _exit _Exit; do ../tool \$name $stack_bytes; echo \$?; done"
mkdir "$work_directory/launch"
cd "$work_directory/launch"
[ "$(sh -c "$script" | xargs)" = "0 0" ] || { echo "INVALID CASE: the plain run has failed"; exit 2; }
actual=$(timeout -k 5 55 "$respare" run --ranks 1 -- "$model" "$script" < /dev/null 2> ../stderr | xargs)
echo "expected the statuses 0 0, got $actual"
[[ $actual != *139* ]] || { echo "_exit HAS OVERFLOWED THE SIGNAL STACK"; exit 1; }
[ "$actual" = "0 0" ] || exit 2
