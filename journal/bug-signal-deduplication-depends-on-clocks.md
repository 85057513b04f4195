# Copies of a signal are matched by time

## Found by

Journal; reproduced by a tester.

## Symptom

A rank gets a signal twice if hosts' clocks differ by 2 s or a copy is late, and once if two signals reach different
agents within 2 s.

## Cause

Signals carry no identity, so agents compare their times of arrival.

## Fix

Not fixed. No window can merge copies that are 2.5 s apart and also separate signals that are 1.5 s apart, so the case
cannot pass as a whole. The clock offset needs times on one clock, also across a change of coordinator. Waiting 2 s for
the copy to the ranks would delay every signal by that much.

Left: A rank gets a broadcast signal twice if hosts' clocks differ by 2 s, or if the scheduler signals it over 250 ms
after its agent.

## Cost

None.

## Test

The case `signal-deduplication-depends-on-clocks`.
