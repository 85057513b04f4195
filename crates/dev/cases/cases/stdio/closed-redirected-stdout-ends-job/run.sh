#!/bin/bash
# Under regions, a rank closes its redirected stdout in mid-run, or points it at /dev/null. Its log must end there, also
# after a restore. CONTROL=1 keeps the redirection.
. "$(dirname "$0")/../../common/common.sh"
compile_c
compare_runs closed-stdout --worker-index -1 --job-option=--snapshot=regions --kill-steps 20 --command "$model"
exit $((failure_count > 0))
