#!/bin/bash
# wrapper.sh MODEL FIRST_LOCK SECOND_LOCK RELEASE_PATH: holds the first lock during MODEL, and takes the second after it.
set -e
(
    flock 9
    "$1"
    [ -z "${CONTROL:-}" ] || flock -u 9
) 9>> "$2"
echo released >&2
until [ -s "$4" ]; do sleep 0.05; done
flock -w 15 "$3" true
