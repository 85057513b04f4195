#!/bin/bash
# A restore closes the pipe through which the repeated wrapper feeds the program, so the writer dies of SIGPIPE. CONTROL=1 redirects a file.
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/compare_in_place.sh"
compile_unmodified
pipeline='seq 100000 | $MODEL'
if is_control; then pipeline='seq 100000 > input.$RANK; $MODEL < input.$RANK'; fi
compare_wrapper pipefail "set -eo pipefail; $pipeline"'; echo complete > status.$RANK' --kill-steps 60
exit $((failure_count > 0))
