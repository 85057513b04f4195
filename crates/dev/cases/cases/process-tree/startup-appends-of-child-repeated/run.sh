#!/bin/bash
# In each step a rank runs a tool with `2>> $TMPDIR/FILE`. The tool prints from the constructor of a shared library, or
# the loader prints its error. After a node failure each file must have one line per step. CONTROL=1 kills no node.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/common.sh"
cd "$work_directory" || exit 2
gcc -shared -fPIC "$case_directory/banner.c" -o libbanner.so
echo 'int main(void) { return 0; }' > tool.c
gcc tool.c -o constructor -L. -Wl,--no-as-needed -lbanner -Wl,-rpath,"$work_directory"
gcc tool.c -o loader-error -L. -Wl,--no-as-needed -lbanner
python3 "$case_directory/case.py" "$build_directory" "$work_directory" "$case_directory" "$include_directory"
