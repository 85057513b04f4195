# Upgrade accepts old library

## Found by

Tester of upgrades and verify.

## Symptom

A program that is linked to librespare.a of 64bc346 runs under this build. The case needs OLD_BUILD_DIRECTORY.

Expected: it works, or is refused with "build the program against this installation". Got: it is accepted, and `verify`
panics with status 101 (index out of bounds, coding/src/view.rs). A job whose state must be packed ends with status 1:
"cannot read from the agent: Hit the end of buffer".

Frequency on 4d09dfa5: 3 of 3; control 0 of 3. The reverse was seen once: after `make install` over a running job of
64bc346 with regions, its restored ranks load the new librespare.so, panic at the same line, and the job ends;
CHANGELOG.md does not warn of that..

## Cause

rank/rank-ipc/src/message.rs, LINK_VERSION is 4 in both builds, although the snapshot header (region_table.rs) and
SupervisorMessage have changed. output-client's Operation was renumbered too: the old AnnounceRegions is now
AnnounceMember.

## Fix

`LINK_VERSION` is 5. The libraries of 64bc346 and 4d09dfa5 both send 4, so both are refused.

## Cost

A program that links `librespare.a` of 4d09dfa5, or the Rust crate, must be built again.

## Test

Case `upgrade-accepts-old-library`. It sends the old greeting from a script, since the tests have no build of 64bc346.
No test yet ties the version to the layout of the messages.
