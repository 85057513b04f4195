#!/bin/bash
# Seeded random file calls of two ranks, with hard links and open descriptors, and random changes by the user between them. Epochs
# and node failures fall anywhere. The results must be those of a plain program. FIRST_SEED and SEED_COUNT select a longer run.
case_directory=$(dirname "$(realpath "$0")")
export PYTHONPATH=$case_directory/../../common PYTHONDONTWRITEBYTECODE=1
exec python3 "$case_directory/case.py" "${1:?usage: run.sh RESPARE_BUILD_DIRECTORY}"
