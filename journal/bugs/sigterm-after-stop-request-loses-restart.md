# SIGTERM after a stop request does nothing, and the restart is lost

## Found by

Tester of the runtime's fixes.

## Symptom

After `respare stop --signal TERM`, the program writes its restart and exits, and leaves a busy background process. `respare run` then gets SIGTERM (`kill`, `timeout -k`,
a container's stop), and SIGKILL 6 failure timeouts later. The SIGTERM has no effect, and the restart, which `mpiexec` would have left, is never published, not by the next
command either. Every time. Without the stop request (the control), and before 7c63891c, it is published after 2 failure timeouts.
journal/bugs/stop-request-kills-busy-filter.md names this as a cost, but docs/known-issues.md does not, and no case shows it.

## Cause

`JobSignal::is_logged_in` (types/src/signal.rs) drops every second SIGTERM, so `has_urgent_termination` (supervisor/src/signals.rs) stays false, and
`advance_process_wait` has no deadline. `record_signal` could pass the urgency on without sending the signal again.

## Fix

If the log has only the SIGTERM of a stop request, a launcher passes its own to its local agents, as Slurm does at a time limit. The ranks get no second signal. On
several Slurm nodes the agents outlive a killed launcher, and get Slurm's SIGTERM themselves. Logging the signal again would have changed the protocol.

Cost: such an agent does not rejoin after a fence.

## Test

The case `sigterm-after-stop-request-loses-restart`.
