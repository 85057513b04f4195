#!/bin/bash
# dmtcp/dmtcp#1227 (a scratch unit) and ComputationalRadiationPhysics/picongpu#2664 (the generator state).
. "$(dirname "$0")/../../common/common.sh"
compile_fortran
for variant in scratch-unit random-number; do compare_runs $variant --separate-output --timeout 30 --accept-refusal --command "$model" $variant; done
exit $((failure_count > 0))
