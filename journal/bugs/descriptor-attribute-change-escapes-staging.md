# `fchmod` outside the launch directory was not staged

## Found by

Tester of the operator's tools.

## Symptom

`verify` changed the mode and the time of the user's file.

## Cause

Calls on descriptors were forwarded only for the launch, output and staging directories.

## Fix

They are forwarded like calls with a path, and say whether the descriptor was opened by a staged name.

## Cost

One request to the agent for such a call.

## Test

Case `descriptor-attribute-change-escapes-staging`.
