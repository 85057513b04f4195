# A failed connection between two workers' agents disables the detection of hangs

## Found by

Tester of the core.

## Symptom

- **Trigger:** a stateful firewall loses its table, and silently drops all established connections between two workers. New connections work.
- **Promise:** G10: a broken link never ends with a hang. docs/architecture.md: the job rolls back if all ranks wait in MPI for 15 failure timeouts.
- **Expected:** a rollback after 15 failure timeouts, or 30 with the timeout of the agents' connection.
- **Got:** all ranks wait, `respare status` says "running", and no event or warning appears. With `--checkpoint-interval never`, nothing happened
  in 180 failure timeouts. Otherwise only the next epoch can notice it, so the job loses up to a whole interval more.
- **Frequency:** every time.
- **Control:** if only MPI's connections are dropped, the job rolls back after 15 failure timeouts and succeeds.
- **4d09dfa5:** has the bug.

## Cause

`observe_waiting` (supervisor/src/hang/mod.rs) maps an error of the allgather `waiting-N` to `TaskResult::Finished`. No failure is reported,
`round_state` stays `Some`, and so no other round begins. The link never recovers within the generation, and the link probes use new connections,
which work. `confirm_waiting`, `join_stall_round` (hang/lost_port.rs), the rounds of late_cut/mod.rs and `watch_file_copies` discard that error too. Any
earlier reset or damaged frame on that connection has the same effect on a later hang.

## Fix

`Exchange` records the first error of any allgather, and one task per generation (`watch_exchange`) reports it as `Interrupted`.
That kind takes precedence over the callers' own reports, so the special case for damaged frames in `emit_failure` is gone. The keepalive
makes a silently dropped connection fail within 15 failure timeouts. A failed connection that no allgather uses causes no rollback.

## Test

The case `dropped-connections-disable-hang-detection`. `CHECKPOINT_INTERVAL` and `HANG_SECONDS` change its interval and its timeout.
