#!/bin/bash
# An experiment is copied to another disk: its results with `cp -a output/*`, which omits .respare, and then its launch
# directory. `--continue` there must see the published restart, or refuse. CONTROL=1 copies .respare too.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/shell_commands.sh"
run_segment() {
    # shellcheck disable=SC2016
    timeout -s KILL 100 "$respare" run --ranks 1 --parity 1 --spares 0 --output-directory ../output --continue \
        -- "$model" 'segment=$(cat restart); echo $((segment + 1)) > restart' < /dev/null 2>> ../stderr
}
mkdir -p "$work_directory"/{old/launch,new/output}
cd "$work_directory/old/launch" || exit 2
echo 0 > restart
for _ in 1 2 3; do run_segment || exit 2; done
[ "$(cat ../output/restart)" = 3 ] || exit 2

cp -a ../output/* ../../new/output
[ -z "${CONTROL:-}" ] || cp -a ../output/.respare ../../new/output
wait_for_clock_tick
cp -r . ../../new/launch
cd ../../new/launch || exit 2
status=0
run_segment || status=$?
actual="$status $(cat ../output/restart)"
echo "expected status 0 and restart 4, or status 2 and restart 3; got: $actual"
case $actual in
    '0 4' | '2 3') exit 0 ;;
    '0 1') echo "CONTINUATION HAS OVERWRITTEN THE RESTART FROM A COLD START"; exit 1 ;;
    *) cat ../stderr; exit 2 ;;
esac
