# Packet loss on MPI's own network fenced no node

## Found by

The remainder of `mpi-network-failure-fences-no-node`.

## Symptom

The job hung, and rolled back onto the same nodes until it failed.

## Cause

Only the state of the ports was watched.

## Fix

A worker whose ranks are stalled exchanges 16 datagrams of 9 KiB with four random members, on every subnet but the
agents'. An interface that loses half of them, while that subnet works between the peers, counts as a lost port. Spares
and parity nodes test themselves every 10 failure timeouts.

Left: loss that only slows the job, a fabric without IP addresses or that blocks UDP, and in a large job a fault between
just two hosts, which few samples contain.

## Cost

About 3 MB among five nodes per probe and subnet, by calculation. A host with one network sends nothing.

## Test

The case `mpi-network-loss-fences-no-node`.
