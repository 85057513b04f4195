#!/bin/bash
# The publishing host is cut off as it renames over a file that another user holds open there, and who closes it meanwhile. It
# returns after its successor has published a later version. That version must stay. CONTROL=1 opens no file. Needs QEMU.
VARIANTS=closed exec "$(dirname "$0")/../nfs-fenced-rename-removes-open-file/run.sh" "$@"
