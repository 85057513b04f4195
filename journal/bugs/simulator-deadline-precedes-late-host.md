# The simulator's deadline came before a late host's start

## Found by
A run of 296,400 fresh schedules over all 16 foci, with 5,400 to 24,000 each. This was its only violation.

## Symptom
Seed 4300017201 of the focus `start` reported "the job does not end", although all agents had exited with a success at 15 s.

## Cause
The checker. A late host was to start after the deadline, which counted only from the last fault.

## Fix
After the job's end, time without any agent does not count, until the latest time at which a late host starts. Every other schedule keeps its deadline, or
gets a later one only for an agent that starts after all others have exited.

## Test
That seed passes. The run was on the protocol before `JobConfig` got `rank_localities`, which no state machine reads.
