# The pause of cut-off ranks made `epoll_wait` fail

## Found by

A tester.

## Symptom

A program without a handler got `EINTR` after an outage that fenced no node.

## Cause

The fix of `cut-off-worker-runs-beside-successor` stops the ranks, and some calls fail after any stop.

## Fix

Before SIGCONT, the agent changes that result to `ERESTARTNOHAND` with ptrace, so the kernel repeats the call. A
rollback instead would lose work at every outage, and a retry in the image library would miss programs with regions.

That did not hide enough, so the job now does roll back; see outage-pause-changes-results.md.

## Cost

A repeated call starts its timeout again.

## Test

The case `network-outage-interrupts-epoll-wait`.
