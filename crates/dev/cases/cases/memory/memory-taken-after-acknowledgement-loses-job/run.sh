#!/bin/bash
# Two stripes in blocking mode, with a cgroup limit of 160 MiB per node. Stripe 1's parity node is paused briefly, which delays a
# commit. After stripe 0's encoding, another process takes most of the free memory of its two workers, and frees it 25 s after
# the commit. CONTROL=1 takes no memory. Needs QEMU.
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/virtual_machine.sh"
cc -O2 -I"$include_directory" "$case_directory/model.c" -o "$model" -L"$build_directory" -lrespare
{ echo "is_control=${CONTROL:-}"; cat "$case_directory/guest.sh"; } | run_with_memory_limits
