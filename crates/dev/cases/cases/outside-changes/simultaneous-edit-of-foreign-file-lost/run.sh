#!/bin/bash
# The edit of equal-length-edit-of-foreign-file-lost falls in the clock tick of the program's last write.
HAS_EQUAL_TIME=1 exec "$(dirname "$0")/../equal-length-edit-of-foreign-file-lost/run.sh" "$@"
