#!/bin/bash
# Usage: run.sh RESPARE_BUILD_DIRECTORY. With CONTROL=1 the producer replaces files that the program does not read.
. "$(dirname "$0")/../../common/common.sh"
mpicc.openmpi -O1 -I"$common_directory" "$case_directory/model.c" -o "$model"
mkdir -p "$work_directory"/run/{forcing,unused}
cd "$work_directory/run"
touch forcing/{0..19}
python3 "$case_directory/producer.py" "$([ "${CONTROL:-}" = 1 ] && echo unused || echo forcing)" &
status=0
timeout 100 "$respare" run --ranks 2 --checkpoint-interval 10ms -- "$model" < /dev/null 2> ../stderr || status=$?
touch stop
wait
echo "expected exit status 0, got $status: $(tail -n 1 ../stderr)"
[ "$status" = 0 ]
