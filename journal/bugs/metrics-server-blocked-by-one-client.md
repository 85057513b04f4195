# Metrics server blocked by one client

## Found by

Tester of outside interfaces and permissions.

## Symptom

another user connects to `respare metrics --listen`, and either announces a request body that it never sends, or opens
600 idle connections under `ulimit -n 1024` and closes them again.

Expected: the next scrape gets HTTP 200. Got: in the first variant no scrape is answered while that one connection stays
open. In the second, the server exits with status 0 and no message. The job is not affected, but its alerts are lost.

Frequency on 4d09dfa5: 3 of 3; control 0 of 3.

## Cause

tools/cli/src/monitor/mod.rs, serve_metrics. Its only thread drains each request's body without a timeout, and
incoming_requests ends at tiny_http's first accept error (EMFILE).

## Fix

The server reads each request's header in a task of its own, with a timeout, and closes the connection after its answer.
The 129th connection closes the oldest, and a failed `accept` is repeated. `tiny_http` has neither timeouts nor a limit,
so it is no longer used.

## Cost

No keep-alive.

## Test

Case `metrics-server-blocked-by-one-client`.
