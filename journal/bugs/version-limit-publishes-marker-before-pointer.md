# Past an epoch's limits, a marker precedes its pointer

## Found by
Journal; reproduced by a tester.

## Symptom
During a publication, a reader saw `ready-13725` without a pointer, and a mapped pointer ahead of its markers. The final files
were right.

## Cause
Beyond 65,536 events of a worker, or the limit of versions, only last versions are published. Writes through a mapping are not
journaled.

## Fix
An attempt without the limits was discarded. With one rank and 56,000 restarts, the job took 228 s instead of 141 s, and its largest process
542 MiB instead of 216 MiB, growing linearly. Worker 0 holds the journals of all workers, and replays them while no epoch is saved, so a
large job would run out of memory. The other options were rejected by argument.
An early epoch needs a cut, which a long step does not offer, and the job-wide limit is
only 512 versions per worker at 128 workers. Sampling a mapped file at each ticket or `msync` puts a write after other workers'
tickets that it preceded, where its modification time is right today. Exactness needs the program's calls to wait for the replay.

Making them wait was considered again, and rejected by argument. If N ranks each change a file in each of S steps, every exact publication makes
N times S changes, and one node makes in sequence what the ranks did in parallel. Publishing only the busiest names at their last version is
worse than today's order: a pointer could then name a restart that is already removed.

Requesting an epoch after 2,048 events of a worker was then built and run. The variant with 14,000 renames still failed, with one epoch: its loop
makes no MPI call, and a cut is forced only after a whole interval. A program that offers cuts was not run; at 4,096 ranks that each append a line per step, the
job-wide limit would need an epoch every 16 steps.

Left: While an epoch with over 65,536 file changes on a node, too many versions, or mapped writes is published, a reader can see
files out of the program's order.

## Cost
None.

## Test
The case holds the publication in its middle, so it fails every time.
The case `version-limit-publishes-marker-before-pointer`.
