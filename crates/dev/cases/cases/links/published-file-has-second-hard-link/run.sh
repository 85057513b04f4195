#!/bin/bash
# A process outside the job compresses a restart file once its ready marker appears. gzip, bzip2 and xz refuse a file with several
# hard links. CONTROL=1 writes 8 KiB files, which are published as copies.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/common.sh"
python3 "$case_directory/case.py" "$build_directory" "$work_directory" "$case_directory" "$include_directory"
