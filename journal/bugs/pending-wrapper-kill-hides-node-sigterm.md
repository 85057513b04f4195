# A wrapper's pending `kill 0` hid its host's shutdown

## Found by

The remainder of an earlier fix; reproduced by a developer.

## Symptom

A shutdown signalled a wrapper before its agent, and the wrapper answered with `kill 0`. The job succeeded after 149 of 500 steps.

## Cause

The kernel dropped the shutdown's SIGTERM, since the wrapper's was still pending in the agent.

## Fix

Each worker has a second `signal-probe` in its own process group, which no `kill 0` reaches. If the agent has had SIGTERM only from ranks, and that
probe has one pending, the agent counts it as from outside and repeats it. The check precedes each snapshot and each classification of an exit.

Cost: one more sleeping process per worker.

## Test

The case `pending-wrapper-kill-hides-node-sigterm`.
