# `edited-script-resumes-saved-state`

## Found by

The developer of the parent fix; reproduced by a tester.

## Symptom and cause

- Remainder of rebuilt-program-resumes-saved-state.
- Class: wrong result. Priority: P1. Promise: B11, G2.
- Trigger: With regions, the user replaces a wrapper script in a temporary directory with one that sets another parameter,
- and then a node is killed. The new value must not apply to the saved state. A refusal that names the script is accepted.
- CONTROL=1 kills no node.
- Expected the first forcing throughout; got status 0 with the new forcing. With the script in the launch directory, s2
- was right in one run.
- Cause: see journal/bugs/rebuilt-program-resumes-saved-state.md.
- Frequency: 10 of 10 on 84a14cb. The control passed 3 of 3. Not run on 0ff85c6.

## Fix

The agents hold the first version; see rebuilt-wrapped-program-resumes-saved-state.md.

## Cost

See that file.

## Test

Cases `edited-script-resumes-saved-state` and `replaced-code-files-keep-first-version`.
