# Regions missed the messages of a plugin that registers itself

## Found by
Tester of a batch of fixes.

## Symptom
A message across a checkpoint call is not reported. After a kill it is lost, with status 0.

## Cause
The plugin is loaded after `respare_init`, which installs the hooks.

## Fix
Each object is hooked before its constructors run. regions-miss-crossing-in-late-library.md has the details, the cost and a failed attempt.

## Test
The case `regions-miss-crossing-in-self-registering-plugin`.
