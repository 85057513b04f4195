# When a job may end

The invariant: for a fault of nodes or of the site, the job ends only if confirmed losses make a stripe undecodable, no
node can ever replace a worker, or one continuous fault has exceeded its own timeout.

`Detector::decide_loss` decides that for dead, silent, cut-off and faulty members, with one timer per member.

| The stripe cannot do without | The job ends |
|---|---|
| The shards of agents that have exited | At once. Repeated refusals show an exit only if the agent's lock is absent too. |
| Workers that have exited, with no spare command and no withheld spare | At once |
| The shards of unreachable members | When each has been so for `--unrecoverable-timeout` |
| Workers that only lack a replacement | After that, or after `--spare-timeout` if it is longer |

`decide_faulty_node` still ends a job itself if the faulty members exceed the parity, or if no node can be requested.
Its status is 2, and it names the fault.

A fence cannot be undone, so a new leader counts the members that it has not heard as lost before it fences a silent
one.

## The simulator

`check_loss` applies at the first end with status 3, and whenever a member gives up. The faults that cannot pass must
alone exceed the tolerance at that time, or pauses and partitions must have followed each other for the timeout. A
partition that refuses connections is excused, since the model has no locks. The rule counts a node that the log has
fenced as lost, so it does not find a needless fence.
