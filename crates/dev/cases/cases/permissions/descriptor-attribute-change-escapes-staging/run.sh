#!/bin/bash
# `verify --method kill` must not change a file outside the launch directory. With CONTROL=1 it is inside.
source "$(dirname "$0")/../../common/common.sh"
compile_c
mkdir "$work_directory"/{case,archive} && cd "$work_directory/case"
if [ -n "${CONTROL:-}" ]; then mkdir ARCHIVE; else ln -s ../archive ARCHIVE; fi
echo data > ARCHIVE/old.txt
expected=$(stat -c 'mode=%a modification_time=%Y' ARCHIVE/old.txt)
timeout -s KILL 60 "$respare" verify --method kill --restores 2 -- "$model" < /dev/null 2> /dev/null || true
actual=$(stat -c 'mode=%a modification_time=%Y' ARCHIVE/old.txt)
echo "expected $expected; got $actual"
[ "$actual" = "$expected" ]
