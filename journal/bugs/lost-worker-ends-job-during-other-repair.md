# A lost worker ends the job while another stripe's repair needs the last parity node

## Found by
The simulator in CI: `--focus dead-peer --seed 3922` at 64eb3d45.

## Symptom
A job without spares or a spare command ends with "no node is left for their ranks, and none is requested", although every stripe
can be decoded and more nodes than workers are alive.

## Cause
The lost worker's stripe had no parity node left. The only one belonged to a stripe that was rebuilding m shards, and could not give it
away until that rebuild had ended. `decide_loss` took this temporary shortage for a permanent one. Also, while a job waited for a
node, one repair with an unreachable destination suspended the decisions about the repairs of all stripes.

## Fix
The job ends at once only if fewer nodes than workers are alive. Otherwise it waits, for at most `--unrecoverable-timeout`, and the
repairs of the other stripes go on. The checker was right. With this fix alone, that schedule succeeds. It costs nothing in other jobs.

## Test
The protocol's `a_lost_worker_waits_for_the_repair_that_frees_a_parity_node`. It replays the situation, since a seed loses its
scenario with the next change of the protocol's timing.
