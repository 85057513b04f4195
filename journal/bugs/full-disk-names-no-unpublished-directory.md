# A full disk hid the unpublished output

## Found by
Tester of clients and connectors.

## Symptom
The job named no `unpublished` directory, and its last stdout was nowhere.

## Cause
The job's end stopped at its marker, and the logs could not be written.

## Fix
An empty marker stands for a failure too. An agent that cannot save a rank's stdout prints its last 20 lines on stderr.

## Cost
None.

## Test
The case `full-disk-names-no-unpublished-directory`.
