# Whether a job has ended

## Problem
Agents and commands outside the quorum took silence, or an error of the file system, for the job's end. Others waited for a job whose end the
output directory recorded.

## Decision
Silence and errors are no evidence. One function for all callers was planned and not built: the state machine has no file system, and the
publisher has no secret. Each caller now uses the evidence that it has.

| Caller | Gives up early only if | Otherwise waits for |
|---|---|---|
| An agent that must not bootstrap a job | Every seed and recorded voter refuses connections or has no job | The start timeout |
| An agent without a leader | The shared directory has the job's finished marker | The outage timeout |
| `--take-over`, `--join` | No unfinished job has live agents, and no call has failed as in an outage; `--join` first waits for the start timeout | The outage timeout |
| `--continue` | No heartbeat arrives, and no voter greets as a member of the job | It refuses to start |

A later job can have the voters' addresses, and `--continue` need not have the secret. So the last 4 bytes of a member's greeting derive from the job's id,
which leaves 12 random bytes in its nonce. A longer greeting would keep different releases from naming each other's version.
