# Spare requests stay on node without mount

## Found by

Tester of the core.

## Symptom

The member with the lowest incarnation has no ranks, and its mount returns EIO. Another node then dies.

Expected: a healthy agent runs `--spare-command`. Got: every request goes to that member and fails ("cannot use ...
spare-request-..."), so the pool is never refilled. Nothing replaces a parity node or spare without a mount.

Frequency on 4d09dfa5: 3 of 3; control 0 of 2.

## Cause

`choose_requester` (coordinator/spares.rs) always takes the first report, and ignores `mount_fault` and failed requests.

## Fix

`choose_requester` prefers members without a fault of their mount, and takes the next one after each failure. A request whose
requester's mount blocks passes to another member. See [admission-design.md](../admission-design.md).

## Cost

None.

## Test

Case `spare-requests-stay-on-node-without-mount`.
