# One link that damages handshakes between two workers ends the job

## Found by

Tester of the core.

## Symptom

- **Trigger:** the link from worker 1 to worker 0 changes two bytes of all but the shortest TCP packets, with a valid checksum. All other links work, and MPI
  uses another network.
- **Promise:** G10 and G33: a link that damages transfers is broken, and a node is replaced. B11.
- **Expected:** one end is fenced, and the job succeeds.
- **Got:** status 1 within 1.6 s, with no node replaced: "rank 1 cannot start under MPI: the connection to worker 0 failed: the peer has another secret,
  after 4 restarts without a newly saved step".
- **Frequency:** every time.
- **Control:** if the link drops the same packets, a node is replaced and the job succeeds.
- **4d09dfa5** fails the case too.

## Cause

The fix of `damaged-handshake-counts-as-exit` is only in `dial_destination` (agent/src/control.rs). `ConnectError::is_peer_gone` (net/src/handshake.rs) still holds for
`WrongSecret`, `NotAnAgent` and `WrongVersion`, so `connect_with_retries` gives up, and each generation fails as a crash of the program; see
`rejected-worker-link-ends-job`. Its other callers make the same mistake: `ask_members` (agent/src/earlier_job.rs) and `carry_messages` (cli/src/link.rs).

## Fix

See [rejected-worker-link-ends-job](rejected-worker-link-ends-job.md). `ask_members` and `carry_messages` are unchanged: they
dial an address, where another job's agent with another secret is an ordinary answer. No case shows a failure there.

## Test

The case `damaged-worker-handshake-ends-job`.
