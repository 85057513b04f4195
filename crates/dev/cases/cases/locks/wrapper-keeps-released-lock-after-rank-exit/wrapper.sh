#!/bin/bash
# wrapper.sh MODEL FIRST_LOCK SECOND_LOCK RELEASE_PATH: takes both locks after MODEL, one at a time.
set -e
"$1"
(
    flock 9
    [ -z "${CONTROL:-}" ] || flock -u 9
) 9>> "$2"
echo released >&2
until [ -s "$4" ]; do sleep 0.05; done
(flock -w 15 9 || { echo "lock timeout" >&2; exit 1; }) 9>> "$3"
