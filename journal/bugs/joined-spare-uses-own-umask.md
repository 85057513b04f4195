# A joined spare ran wrappers with its own umask

## Found by

Tester of the operator's tools.

## Symptom

In a job with umask 077, a wrapper on a spare with umask 022 created a file of mode 644.

## Cause

`adopt_launch` in `cli/src/agent/joining.rs` adopted the job's directory and variables, but not its umask.

## Fix

The launch record ends with the umask, and a joining agent adopts it. A record without it still opens, and the agent then keeps
its own. Release 0.3.0 writes no launch record.

## Cost

One read of `/proc/self/status` per job; not measured.

## Test

The case `joined-spare-uses-own-umask`, and the unit test `decodes_records_with_and_without_umask`.
