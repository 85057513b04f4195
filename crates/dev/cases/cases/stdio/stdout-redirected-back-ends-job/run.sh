#!/bin/bash
# Under regions, a rank points its redirected stdout back at the original pipe in mid-run. Later lines must go there, also
# after a restore. CONTROL=1 keeps the redirection.
. "$(dirname "$0")/../../common/common.sh"
compile_c
compare_runs original-stdout --worker-index -1 --job-option=--snapshot=regions --kill-steps 20 --command "$model"
exit $((failure_count > 0))
