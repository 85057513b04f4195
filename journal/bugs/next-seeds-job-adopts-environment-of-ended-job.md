# Next seeds job adopts environment of ended job

## Found by

Tester of fixes.

## Symptom

A script on each host runs `respare agent --seeds ...` twice in sequence, with any difference in the environment or
umask. A spare of the first job exits before a member has written the finished marker, and starts its next agent. The
case delays the marker's write.

Expected: That agent joins the second job, as on both earlier builds. Got status 2: "this agent has adopted the
environment of job ..., which has since ended; start it again".

Frequency: 4 of 4; control 0 of 1. 4d09dfa5 and test-core pass..

## Cause

cli/src/agent/discovery.rs calls adopt_started_job even if is_earlier_job_running has just returned false (the members
answer Phase::Ended). The job has no marker yet, so it counts as unfinished, and record_launch refuses the next job
through ADOPTED_JOB.

## Fix

An agent asks the members before it adopts an environment, and keeps its own if the job has ended. If none answers, it
waits up to three failure timeouts for an answer or the finished marker, and then adopts. If the job ends between an
answer and the join, the next job still refuses the agent, and names the remedy.

The first attempt adopted only if `is_earlier_job_running` held. That function asks nobody on a shared file system, so
`seed-spare-environment-changes-result` failed again. The second relied on an answer, which the member that writes the
marker no longer gives.

## Cost

One status request at the start of a late agent with `--seeds`, and that wait during an outage.

## Test

Case `next-seeds-job-adopts-environment-of-ended-job`.
