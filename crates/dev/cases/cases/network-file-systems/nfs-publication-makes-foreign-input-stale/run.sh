#!/bin/bash
# On NFS 3, ranks read another user's inputs, which they may not link, after one has removed its input and the other has
# replaced it. CONTROL=1 keeps the names.
VARIANT=foreign exec "$(dirname "$0")/../nfs-publication-makes-held-input-stale/run.sh" "$@"
