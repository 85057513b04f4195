#!/bin/bash
# With regions, the wrapper of a static program prints a line while that writes its restart files. Only the writer's own line
# may be discarded. With CONTROL=1 the wrapper prints after the program.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/common.sh"
cc -static -I"$include_directory" "$case_directory/model.c" "$build_directory/librespare.a" -lm -o "$model" 2> /dev/null
cd "$work_directory" || exit 2
# shellcheck disable=SC2016
script='"$0" & until [ -e writing ]; do sleep 0.02; done; [ -z "$CONTROL" ] || { : > printed; wait; }; echo wrapper; : > printed; wait'
actual=$(timeout 60 "$respare" run --ranks 1 --snapshot regions --no-stage-relative-paths -- sh -c "$script" "$model" \
    < /dev/null 2> stderr) || { cat stderr; exit 2; }
echo "expected stdout: wrapper; got: $actual"
[ "$actual" = wrapper ]
