# Departed agent discards later saved epoch

## Found by

Tester of the core.

## Symptom

An idle spare is cut off from the other agents, but not from the file system, until it exits. The job continues in the
same generation, and is later killed between a commit and that epoch's publication.

Expected: the next command publishes the saved epoch. Got: it publishes nothing of it, without a warning.

Frequency on 4d09dfa5: 3 of 3; control 0 of 2.

## Cause

`publish_without_quorum` (agent/src/ending.rs) calls `discard_unsaved_epochs` with the spare's outdated epoch, without
testing for live agents. Its marker `last-epoch-G` hides every later epoch of the running generation from
`list_unconfirmed_epochs`.

## Fix

`discard_orphaned_epochs` writes the marker only if an unsaved epoch exists, this agent has seen its start, and no agent
is alive.

## Cost

On a shared file system, an agent that gives up during an epoch exits up to 15 s later.

## Test

The case `departed-agent-discards-later-saved-epoch`.
