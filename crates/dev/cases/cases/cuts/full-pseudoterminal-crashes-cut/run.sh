#!/bin/bash
# A wrapper gives its model a pseudoterminal with `script`, and labels each line. The model prints 18 kB per step, so the
# terminal is full at most cuts. No node fails. With CONTROL=1 it prints one line per step.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/common.sh"
python3 "$case_directory/case.py" "$build_directory" "$work_directory" "$case_directory" "$include_directory"
