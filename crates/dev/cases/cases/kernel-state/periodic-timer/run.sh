#!/bin/bash
# dmtcp/dmtcp#106, #29: a periodic timer_create signal, as sampling profilers and watchdogs use.
. "$(dirname "$0")/../../common/common.sh"
compile_c
compare_runs alarm-1ms --separate-output --timeout 30 --command "$model" 1000 alarm 1
compare_runs real-time-1ms --separate-output --timeout 30 --command "$model" 1000 real-time 1
compare_runs alarm-10ms-128mib --separate-output --timeout 30 --command "$model" 10000 alarm 128
exit "$((failure_count > 0))"
