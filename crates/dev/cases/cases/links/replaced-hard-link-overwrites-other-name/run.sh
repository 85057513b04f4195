#!/bin/bash
# The program links a file and sets its mode. The user replaces one name with sed -i, and the program sets the mode of the
# other. That file must keep its content. With CONTROL=1 the user changes nothing.
case_directory=$(dirname "$(realpath "$0")")
export PYTHONPATH=$case_directory/../../common PYTHONDONTWRITEBYTECODE=1
exec python3 "$case_directory/case.py" "${1:?usage: run.sh RESPARE_BUILD_DIRECTORY}"
