#!/bin/bash
# The program links a file of an --unprotected-directory. A later "mv -n" onto that file changes nothing, so the link must get the
# next append. CONTROL=1 omits the rename.
case_directory=$(dirname "$(realpath "$0")")
export PYTHONPATH=$case_directory/../../common PYTHONDONTWRITEBYTECODE=1
exec python3 "$case_directory/case.py" "${1:?usage: run.sh RESPARE_BUILD_DIRECTORY}"
