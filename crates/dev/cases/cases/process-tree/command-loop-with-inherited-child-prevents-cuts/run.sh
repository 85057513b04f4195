#!/bin/bash
# Epochs are saved between a rank's commands, although it has inherited a child from its wrapper's process substitution.
# CONTROL=1 uses a pipeline, whose reader is no child of the rank.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/common.sh"
python3 "$case_directory/case.py" "$build_directory" "$work_directory" "$case_directory" "$include_directory"
