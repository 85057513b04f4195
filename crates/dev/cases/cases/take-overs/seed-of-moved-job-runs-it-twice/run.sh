#!/bin/bash
# As silent-member-lets-seed-run-job-twice, but the job has replaced every member that its dead seed knew. Needs root.
[ -n "${CONTROL:-}" ] || export REPLACES_ALL_MEMBERS=1
CONTROL='' exec "$(dirname "$0")/../../membership/silent-member-lets-seed-run-job-twice/run.sh" "$@"
