# An early message hangs a job of regions in blocking mode

## Found by

The developer of an earlier fix, as its remainder; reproduced by a developer.

## Symptom

Rank 1 receives, before its checkpoint call, what rank 0 sends after its own. That breaks a rule of regions, and background mode
ends the job with that cause. In blocking mode each epoch holds the ranks until its deadline, which doubles. If the first
checkpoint call has that pattern, the start waits in either mode, with a notice.

## Cause

The ranks' message counts reach the coordinator only with a complete snapshot, and the sender cannot leave a blocking cut, since
its regions are the snapshot. The first call is held until all ranks have reached it.

## Fix

Open; an attempt was undone. After a missed deadline the coordinator chose the mode as for `auto`, and the case then ended with the right error after 22 s. But that overrides
`--checkpoint-mode blocking` after any slow epoch, and changes nothing where the memory requires that mode. With a redirected stdout the job still missed every deadline.
It needs a cut that only collects the counts and holds no rank, which is a new kind of epoch in the protocol. That was not built.

## Test

Case `early-message-hangs-blocking-regions-job`, which is expected to fail.
