# A correct job with regions and a plugin failed with "a message is in flight"

## Found by
Tester of a batch of fixes.

## Symptom
The job ended if the plugin registered itself from a constructor, and only rank 0 called `dlsym` afterwards.

## Cause
c0e8612 installed hooks at `dlsym`, so rank 0 counted the plugin's sends, and rank 1 did not count its receives.

## Fix
That change is undone, which reopens `regions-miss-crossing-in-late-library`. It has no other cost.

## Test
The case `regions-false-crossing-after-dlsym-on-one-rank`.
