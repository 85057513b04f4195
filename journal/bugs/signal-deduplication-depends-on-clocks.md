# Copies of a signal are matched by time

## Found by

Journal; reproduced by a tester.

## Symptom

A rank gets a signal twice if hosts' clocks differ by 2 s or a copy is late, and once if two signals reach different
agents within 2 s.

## Cause

Signals carry no identity, so agents compare their times of arrival.

## Fix

Agents and `respare run` take the time of a signal from the clock of the job's leader, whose offset they measure on
joining and every 5 minutes.

Left: a copy that is over 2 s late, or that reaches a rank over 250 ms after its agent, is a second signal, and signals
to two agents within 2 s are one. No window can merge copies that are 2.5 s apart and also separate signals that are 1.5
s apart, so the case cannot pass as a whole. Waiting 2 s for the copy to the ranks would delay every signal by that
much. A version that waited, except for SIGTERM, gave one signal for a copy that was 0.6 s late. It was not kept, because
it was not checked against Slurm's stop margins.

No rule can be right for all timings. A scheduler's broadcast comes from another daemon on each host, so two agents see the same
senders and times for one slow broadcast as for two signals, and the ranks need one signal in the first case and two in the second.

## Cost

One connection to the leader per node in 5 minutes.

## Test

The case `signal-copies-depend-on-clock-offset`. `signal-deduplication-depends-on-clocks` is expected to fail.
