#!/bin/bash
# As stale-file-system-hides-staged-file, with the EACCES that an NFS 4 server returns while it does not export a file system.
# Lookups succeed, as from a client's cache.
export OUTAGE_ERRNO=13 OUTAGE_PATTERN=' (open|create|write|fsync|mkdir|symlink|rename|unlink|utimens|statfs) '
exec "$(dirname "$0")/../stale-file-system-hides-staged-file/run.sh" "$@"
