#!/bin/bash
# Each node has a cgroup limit of 320 MiB. The state shrinks from 140 MiB (2 copies fit) to 86 MiB (3 copies fit, but not beside the
# saved snapshot), and the parity node is killed during the next encoding. CONTROL=1 uses blocking mode throughout. Needs QEMU.
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/virtual_machine.sh"
cc -O2 -I"$include_directory" "$case_directory/model.c" -o "$model" -L"$build_directory" -lrespare
if [ -n "${CONTROL:-}" ]; then mode=blocking; else mode=auto; fi
{ echo "mode=$mode"; cat "$case_directory/guest.sh"; } | run_with_memory_limits
