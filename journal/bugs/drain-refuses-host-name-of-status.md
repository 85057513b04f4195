# Drain refuses host name of status

## Found by

Tester of operator's tools.

## Symptom

`respare drain HOST` runs on that host, whose /etc/hosts maps its own name to 127.0.1.1, as Debian's default does.

Expected: the node is drained. Got: status 2, 'the job has no node "host1"; `respare status` lists its nodes', although
`status` lists that name. By the code, a Slurm node name that DNS lacks is refused too.

Frequency: 4 of 4; control 0 of 1.

## Cause

`find_member` (cli/src/monitor/mod.rs) only resolves the name, and never compares it with `Member::host_name`.

## Fix

`find_member` first compares the name with the members' host names, with and without their DNS domain. It resolves the
name unless exactly one matches.

## Cost

None.

## Test

Case `drain-refuses-host-name-of-status`.
