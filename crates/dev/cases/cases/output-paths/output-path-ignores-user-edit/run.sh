#!/bin/bash
# respare_get_output_path does not notice that the user has moved or edited a closed, published file.
. "$(dirname "$0")/../../common/common.sh"
compile_c
python3 "$case_directory/edit_log.py" "$build_directory" "$work_directory" "$model"
