#!/bin/bash
# With regions, a C++ stream of /dev/stdin must have as many bytes available after `peek` as with the pipe of mpiexec.
# CONTROL=1 opens the input by its name.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/common.sh"
mpicxx.mpich -O1 -I"$include_directory" "$case_directory/model.cpp" -o "$model" "${link_options[@]}" || exit 2
cd "$work_directory" || exit 2
echo 250 > input
input_path=/dev/stdin
[ -z "${CONTROL:-}" ] || input_path=input
actual=$(timeout 60 "$respare" run --ranks 1 --snapshot regions -- "$model" "$input_path" < input 2> stderr) || { cat stderr; exit 2; }
[ "$actual" = viscosity=250 ] || { echo "SILENTLY WRONG: got $actual, expected viscosity=250"; exit 1; }
echo RIGHT
