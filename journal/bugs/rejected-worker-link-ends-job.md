# One link that rejects connections between two workers ends the job

## Found by

Tester of the core.

## Symptom

- **Trigger:** the firewall of a worker answers the packets of one other worker with TCP resets (`reject with tcp reset`). All other links work, and
  the job has spares. The two are parent and child in the workers' tree, as worker 0 is for each of workers 1 to 16.
- **Promise:** G10: "A broken or slow link ends with a node replaced." B11.
- **Expected:** one end is fenced for its broken link, and the job succeeds.
- **Got:** status 1 within 1.3 s of the fault, with no node replaced: "rank 1 cannot start under MPI: the connection to worker 0 failed: Connection
  refused (os error 111), after 4 restarts without a newly saved step". So a fault of 1.3 s is enough.
- **Frequency:** every time, also with the default failure timeout and parity, and with MPI on another network.
- **Control:** if the firewall drops the same packets, one node is replaced and the job succeeds.
- **4d09dfa5** has the bug.

## Cause

`Dialer::connect_with_retries` (net/src/endpoint.rs) gives up at once if `ConnectError::is_peer_gone`, which holds for one refusal, and also for a
damaged handshake (`WrongSecret`, `NotAnAgent`, `WrongVersion`). `Tree::connect` (net/src/exchange/mod.rs) then fails every allgather of the generation,
and its callers report `RankFailureKind::Crashed`, which counts against the program (`MAX_CRASH_COUNT`). Each restart fails after 0.3 s. The
`LinkMonitor` needs a stall of one failure timeout, a silence of another, and the coordinator a third, so it never fences. Only a damaged *frame*
is turned into `Interrupted` (`emit_failure`, supervisor/src/generation.rs).

## Fix

`connect_with_retries` gives up early only after an authenticated reply. So the generation stalls, as behind a link that drops
packets, and the link probes fence one end. This also covers the channels of the built-in communicator. Every error of an
allgather is now `Interrupted`; see [dropped-connections-disable-hang-detection](dropped-connections-disable-hang-detection.md).

Counting each failed connection as damage was rejected: a worker that starts the next generation first also closes its
connections, so a program's repeated crash would fence healthy nodes. A link that passes handshakes and probes, and resets only the
tree's connection, therefore replaces no node, and costs up to 256 rollbacks.

## Test

The case `rejected-worker-link-ends-job`.
