#!/bin/bash
# A wrapper keeps a connection to a service whose reply it does not read, or holds the log that its model has locked.
# With CONTROL=1 it reads the reply, and the model takes no lock.
# shellcheck disable=SC1091,SC2154,SC2016
source "$(dirname "$0")/../../common/common.sh"
python3 "$case_directory/case.py" "$build_directory" "$work_directory" "$case_directory" "$include_directory"
