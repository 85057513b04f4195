#!/bin/bash
# A worker whose port on MPI's network stays up and loses packets must be replaced. Needs root.
DROP_RULE=${DROP_RULE:-meta length gt 1000 drop} exec "$(dirname "$0")/../mpi-network-failure-fences-no-node/run.sh" "$@"
