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

Open. The finder proposes: Skip members with a mount fault, and rotate after a failed request, which also covers a host
whose scheduler client is broken.

## Test

Case `spare-requests-stay-on-node-without-mount`, which is expected to fail.
