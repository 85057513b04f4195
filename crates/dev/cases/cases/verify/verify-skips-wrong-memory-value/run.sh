#!/bin/bash
# `respare verify` must fail a wrongly restored number that is labelled as memory usage, but equal in all plain runs.
# CONTROL=1 uses a neutral label.
source "$(dirname "$0")/../../common/common.sh"
case_directory=$case_directory/../verify-passes-wrong-labelled-value
compile_c
mkdir "$work_directory/case" && cd "$work_directory/case"
label='memory usage'
[ -z "${CONTROL:-}" ] || label=Sum
status=0
timeout -s KILL 50 "$respare" verify --method step --snapshot regions --restores 2 -- "$model" "$label" < /dev/null > ../report 2>&1 || status=$?
[ "$status" = 1 ] || { echo "WRONG: verify exited with $status, expected 1"; exit 1; }
