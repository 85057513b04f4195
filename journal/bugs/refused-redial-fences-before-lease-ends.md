# Refused redial fences before lease ends

## Found by

Tester of the core.

## Symptom

A live worker's packet filter answers all incoming TCP packets with resets, while its rank appends to an
`--unprotected-directory`. Default timeouts.

Expected: the old rank makes no write after its successor's first. Got: 10 to 121 further appends between those of the
successor.

Frequency on 4d09dfa5: 3 of 3; control 0 of 2.

## Cause

`confirm_failure` (coordinator/detector.rs) takes a refused redial for the agent's exit and fences at once, but the live
agent renews its ranks' lease until it has heard no leader for the failure timeout.

## Fix

The leader knows when it has last extended the lease of a fenced node. In a job with unprotected directories, a new worker's lease
begins only once that has ended. The fence and the rebuild do not wait. See [rank-lease.md](../rank-lease.md#acknowledged-leases).

## Cost

Such a job resumes up to 1.4 failure timeouts after the old node's last report, also after a kill, a drain or a take-over, or that
long after the election of a new leader (counted).

## Test

Case `refused-redial-fences-before-lease-ends`. The simulator checks that two incarnations of a worker never hold exclusive leases
at once. `planted_bugs` removes the wait.
