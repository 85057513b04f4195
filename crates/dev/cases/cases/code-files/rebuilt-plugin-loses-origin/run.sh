#!/bin/bash
# The user rebuilds a plugin from the same source, and a node is killed. The plugin, which dlopen loads by its path, finds
# a library through $ORIGIN ("dependency") or an optional data file through dladdr ("data"). CONTROL=1 rebuilds nothing.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/common.sh"
python3 "$case_directory/case.py" "$build_directory" "$work_directory" "$case_directory" "$include_directory"
