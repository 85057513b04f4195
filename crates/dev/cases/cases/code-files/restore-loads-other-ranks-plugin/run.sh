#!/bin/bash
# Each member of an ensemble loads ./plugin.so in its own directory, and a node is killed. "link": the wrapper creates that
# name as a link, the job has an --output-directory, and nobody changes any file. "rebuild": the user rebuilds the plugin
# of member 0 from the same source. CONTROL=1 kills no node.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/common.sh"
python3 "$case_directory/case.py" "$build_directory" "$work_directory" "$case_directory" "$include_directory"
