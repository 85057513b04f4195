# Errors of the file system

## Problem

The program must get an `errno` only if a plain run on a healthy file system would. Nine bugs broke that, because each call site
had its own list of errors. Nine more turned an error of the agent's own I/O into an exit or the job's end.

## The program's calls

| Where | Rule |
|---|---|
| The agent serves a call | `is_program_error` lists the errors that describe names or arguments. Every other one fails the round. |
| The rank makes the call on the agent's path | `check_path_call` reports an outage error, for working copies, published files and inputs alike. |
| A write, copy or sync | `check_write_result` reports every outage error. A rollback for an error of a copy's source does no harm. |
| A close that returns no error | `deferred_errors.rs` closes a duplicate first: at `dup2`, `freopen`, `close_range`, `exec` and exit. |

| Question | Option | Finding |
|---|---|---|
| `ESTALE` in the agent | Repeat every call once | A rename whose marker fails would be repeated, and give `ENOENT`. |
| | **Repeat a call that only reads** | A change rolls back. A report on a descriptor keeps the error if the staging directory answers, since a publication makes readers stale. |
| After a failed round | Hold the call | With regions, a rank must return to notice its rollback. |
| | **Reply with the error** | The supervisor has the failure before the reply leaves. |
| Errors without a class, such as `ENOMEM` | **Count as a crash** | A permanent one ends the job after the usual rollbacks. |
| Streams at exit | Flush them in the destructor | That changes the order of output, and takes their locks. |
| | **Check after each later write** | glibc flushes after all destructors. |

The first attempt closed the duplicate through glibc's `syscall`. In the lower half, whose destructor runs first, that moves each new
descriptor to another number, and its close consumed the error.

`file-error-reaches-program` fails single operations of a script with every kind of call. It found that `cp` gives up after a failed
`fstat`, which is now reported too. With more commands in the script, a sample of 296 of 4,022 faults found
[one more wrong result](bugs/stale-error-at-close-loses-write.md). Its other failures were faults before the first rank, which refuse the start.

## The agent's own calls

The start of the supervisor, the claim of a node that joins, and the end of a complete job are repeated during an outage. The probes
tell the coordinator of it meanwhile. A node that has a role but no claim blocks repairs, so it gives up after 5 failure timeouts,
unless the whole job waits for the file system.

A write can block while the metadata works. Once an epoch is 10 failure timeouts late, every node's probe also writes 4 KiB, and counts as
unresponsive if that blocks for 10 more. Writing in every probe was rejected: it would create a file per node every 16 s, and a busy
disk would look like an outage. One file tests one storage server, so with many servers the detection takes many probes.

A remote staging directory can be absent because its mount is lost, or because the user has moved its anchor. A second marker has its mount
point, which tells the two apart. It is a new directory in the staging directory, so earlier releases' jobs still open.

## Limits

On a file system that gives a deferred error to whichever descriptor is closed first, the close of another process can still take it.
