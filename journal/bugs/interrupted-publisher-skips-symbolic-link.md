# A killed job's publication kept an outdated symbolic link

## Found by
A tester of the output, of whose report only the name was kept. The developer derived this case from it.

## Symptom
A saved epoch included an aborted one, and both changed the link `latest`. The job was killed while it published them. The next
command left the link at the first epoch's restart, and warned of another process's change.

## Cause
A link that is newer than an epoch's plan counts as the user's. A published link had the time of its publication, and both plans
were written before the first was applied.

## Fix
A link is published with the time of the program's last change of its name in that epoch, which precedes every later plan.

## Cost
One more system call per published link; not measured.

## Test
The case `interrupted-publisher-skips-symbolic-link`.
