#!/bin/bash
# A rank appends to temporary files with `write`, and also with a system call in inline or generated code. After a node
# failure, each file must have each of its lines once per step. CONTROL=1 kills no node.
VARIANTS=${VARIANTS:-inline generated} exec "$(dirname "$0")/../unlogged-own-appends-repeated/run.sh" "$@"
