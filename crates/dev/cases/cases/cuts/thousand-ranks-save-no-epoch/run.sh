#!/bin/bash
# 1,000 ranks of 16 MiB on one host must save epochs. Run it alone; it needs 64 GiB and 32 CPUs.
# CONTROL=1 uses stripes of 16 workers.
. "$(dirname "$0")/../../common/common.sh"
python3 "$case_directory/case.py" "$build_directory" "$work_directory"
