#!/bin/bash
# The program locks a directory, and repeatedly adds a file whose name is not the last one and lists it through that descriptor.
# Another process waits for the lock, and must get it only after its release. No node fails. CONTROL=1 adds the last names.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/common.sh"
python3 "$case_directory/case.py" "$build_directory" "$work_directory" "$case_directory" "$include_directory"
