# On NFS 4, a recovery waited for the crashed host's lease

## Found by
Tester of NFS.

## Symptom
The recovery after a power loss took over 100 s.

## Cause
The host had read delegations on plans and on published files, which it had opened to sync them. The server delays changes of such
files.

## Fix
Published files are synced through the descriptor that wrote them. After 1 s, the removal of plans and sealed files continues in
the background. The case then recovered in 8 s.

Left: A publication or recovery still waits for the lease (90 s by default) if it must link or change a file that the crashed host
had read; the output is right.

## Cost
A thread per published epoch on NFS.

## Test
The case `nfs-delegation-of-crashed-host-blocks-recovery`.
