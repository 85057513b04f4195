#!/bin/bash
# A spare returns from a pause, learns that it was fenced, and gets SIGUSR2 before it has rejoined. The job must forward that
# signal. CONTROL=1 sends it after the spare has rejoined.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/common.sh"
python3 "$case_directory/case.py" "$build_directory" "$work_directory" "$case_directory" "$include_directory"
