#!/bin/bash
# The program copies a file that it has written through /dev/stdin or /dev/fd, with cp and install. These compare the result
# of stat with that of fstat. With CONTROL=1 they get the file's name.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/shell_commands.sh"
commands=('cp /dev/stdin copy < source' 'install /dev/fd/3 copy 3< source')
[ -z "${CONTROL:-}" ] || commands=('cp source copy')
for variant in "${commands[@]}"; do
    cd "$(mktemp -d "$work_directory/launch.XXXX")" || exit 2
    timeout -s KILL 100 "$respare" run --ranks 1 --checkpoint-interval never --failure-timeout 20s -- \
        "$model" "echo text > source; $variant; true" < /dev/null &> ../stderr || { cat ../stderr; exit 2; }
    [ "$(cat copy 2> /dev/null)" != text ] || continue
    echo "$variant: WRONG: the copy is missing: $(grep -v '^respare' ../stderr)"
    failure_count=$((failure_count + 1))
done
[ "$failure_count" = 0 ]
