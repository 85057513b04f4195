# `respare drain` refuses a host name if the agents use another network

## Found by

Tester of the operator's tools.

## Symptom

`respare drain n1` fails with `the job has no node "n1"` if the name resolves to the management network and the agents
use a faster one. The node's number and address work.

## Cause

The command compares the name's first address with the members' addresses. The job's state has no host names.

## Fix

If no agent listens on the name's address, the command asks each member for the addresses of its host. Addresses are
compared instead of host names, so an alias works too. Several matches are refused, as before. Loopback addresses are
not reported, since every host has them, so a name that resolves to 127.0.1.1 on its own host is still refused there.

## Cost

One connection per member, 128 at a time and each for at most 5 s, only where the command failed before. The protocol has
the new `Service::HostAddresses`.

## Test

Case `drain-by-host-name-misses-second-network`, which also checks that the drained node is the one on that host.
