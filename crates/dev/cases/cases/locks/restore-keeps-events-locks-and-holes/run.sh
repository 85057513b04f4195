#!/bin/bash
# Cuts and two restores keep pending epoll events in order, locked memory, holes, F_SETSIG and a dumpable flag that was
# cleared before MPI_Init, in a program whose main thread has exited. CONTROL=1 takes no checkpoints and kills no node.
source "$(dirname "$0")/../../common/common.sh"
python3 "$case_directory/case.py" "$build_directory" "$work_directory" "$case_directory" "$include_directory"
