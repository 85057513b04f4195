# On NFS, agents overwrote each other's events

## Found by
Tester of NFS.

## Symptom
A shared `--events` file lacked events, and had fragments of lines.

## Cause
An NFS client appends at its cached length, and writes back later.

## Fix
On NFS an agent fetches the length, appends and syncs under a lock, which is a link beside the log. Another agent removes a lock that has
lasted for 5 s.

Left: a host that is cut off within that write can still overwrite one line's length of later events when it returns.

## Cost
About ten round trips per event of `respare agent` on NFS, one agent at a time; not measured.

## Test
The case `nfs-agents-overwrite-event-log`.
