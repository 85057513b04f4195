//! The files that the simulated program writes, as a worker's samples show them.

use std::ops::Range;

use respare_types::writes::{WriteCounts, WriteProbe, WriteSample};

use super::program::Program;
use crate::{TIMEOUT, Time};

/// A quarter of the time between failures that a job with a [`WritePattern`] is given.
pub const MAX_POSTPONEMENT: Time = 10 * TIMEOUT;
/// What the file system takes from one worker in a failure timeout, which is a second.
const BYTES_PER_TIMEOUT: u64 = 1 << 30;
/// A restart is written in the second half of each period of this many steps.
const RESTART_PERIOD: u64 = 60;
const HISTORY_DIVISOR: u64 = 32;

#[derive(Clone, Copy, Debug)]
pub enum WritePattern {
    Restarts,
    /// One open file, which grows at a small part of the file system's rate.
    History,
    /// One open file, which grows at the full rate.
    Endless,
}

impl WritePattern {
    /// Returns the longest time by which the pattern may delay an epoch.
    pub fn get_max_delay(self) -> Time {
        match self {
            Self::History => 2 * TIMEOUT,
            Self::Restarts | Self::Endless => MAX_POSTPONEMENT,
        }
    }

    /// `steps` are those since the last seal.
    pub fn create_sample(
        self,
        program: &Program,
        steps: Range<u64>,
        probe: WriteProbe,
    ) -> WriteSample {
        let step_bytes = BYTES_PER_TIMEOUT * program.step_time / TIMEOUT;
        let count_bytes = |steps: Range<u64>| {
            let bytes = steps.map(|step| match self {
                Self::Restarts => {
                    step_bytes * u64::from(step % RESTART_PERIOD >= RESTART_PERIOD / 2)
                }
                Self::History => step_bytes / HISTORY_DIVISOR,
                Self::Endless => step_bytes,
            });
            WriteCounts { written_bytes: bytes.sum(), extension_bytes: 0 }
        };
        let opening_step = match self {
            Self::Restarts => steps.end - steps.end % RESTART_PERIOD,
            Self::History | Self::Endless => 0,
        };
        WriteSample {
            probe_id: probe.id,
            open: count_bytes(steps.start.max(opening_step)..steps.end),
            total: count_bytes(steps),
            test_bytes_per_second: probe.test_bytes.map(|_| BYTES_PER_TIMEOUT),
        }
    }
}
