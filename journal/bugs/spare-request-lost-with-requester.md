# A request for a spare was lost with its requester

## Found by

Tester of the operator's tools.

## Symptom

The job lacked a spare until `--spare-timeout`.

## Cause

The marker of a request was created before its command ran.

## Fix

The command holds a lock on the marker, and the requester marks its end. A request with neither is repeated.

Left: While a file server keeps the crashed host's lock, the request still waits for `--spare-timeout`.

## Cost

The job can get one spare too many.

## Test

The case `spare-request-lost-with-requester`.
