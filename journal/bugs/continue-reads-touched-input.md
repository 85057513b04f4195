# `--continue` reads an input that was only touched

## Found by

A tester of the operator's tools.

## Symptom

After `touch restart` in the launch directory, the next job of a chain with `--output-directory` starts from that first restart,
and overwrites the published one.

## Cause

An input with a new modification time counts as delivered again.

## Fix

Open; no fix is possible that keeps the documented behavior. `cp first restart` must reset the chain, and scripts that copy one
template before each job depend on it. After `touch restart` and after `cp first restart`, the file has the same inode, birth time
and content, and equal new modification and change times. Only the access time differs, and the first read, also respare's own,
sets it in both (run on ext4 with `relatime`). The manual of every release defines a new time as a change, and two error messages
tell the user to select an input with `touch`. A stop would end those scripts.

## Cost

None.

## Test

Case `continue-reads-touched-input`, which is expected to fail.
