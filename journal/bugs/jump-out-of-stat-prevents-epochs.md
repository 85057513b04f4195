# A jump out of `stat` or `access` prevents all later epochs

## Found by

Tester of the clients.

## Symptom

A rank polls for a file with `stat` or `access`, and gives up by the classic timeout: an alarm whose handler calls `siglongjmp`.
Both functions are async-signal-safe, so that is legal. There is no fault.

Promise: an obstacle that has passed no longer refuses cuts (docs/images.md), and journal/bugs/cancelled-thread-prevents-epochs.md,
whose fix covers a jump out of the program's own `open`.

Expected: epochs continue. Got: every later cut is refused, with `rank 0 has a thread that stays inside setlocale or a call on a file
name` after `stat`, and `rank 0 holds descriptor 3 (socket:...)` after `access`. The job runs on from its last epoch, unprotected.

Frequency: every run. The control, which jumps out of `pause`, passes. 4d09dfa5 has it too.

## Cause

A staged call spends most of its time in `preload/staging/src/agent/message.rs` `send_and_receive`, with signals unblocked, and a
jump runs no destructor. So the connection to the agent stays open. `identity/status.rs` `read_path_status`, like most users of
`ForwardedCall::begin`, also lacks `call_with_cleanup`, so `CALL_COUNT` and the thread's `staged_call_depth` stay above 0. By the code, the
latter also makes that thread's calls through glibc's internal entries skip staging (`system_calls.rs` `call_for`).

## Fix

In a program without threads, each forwarded call blocks the signals of timers, `SIGINT`, `SIGUSR1`, `SIGUSR2`, `SIGCHLD` and `SIGIO`, except during the
program's own system call, which has a cleanup handler. A cleanup handler alone would not do: a signal is delivered just when
`socket` returns, before its descriptor is stored. `SIGTERM` stays unblocked, so that it ends a process that waits for the agent.

Left: [a program with threads](timeout-handler-runs-on-other-thread.md), a jump from the handler of another signal, or out of a `write` to a temporary file.

## Cost

Counted: two `sigprocmask` calls per `stat`, and four per other call on a path. Those handlers wait for the agent's reply.

## Test

Case `jump-out-of-stat-prevents-epochs`.
