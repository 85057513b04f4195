//! What the coordinator asks the workers about the files that their ranks are writing.

use serde::{Deserialize, Serialize};

/// The leader's term and a number that grows within it.
pub type ProbeId = (u64, u64);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct WriteProbe {
    pub id: ProbeId,
    /// Each worker for which `WriteSample::is_writer` holds first writes and syncs this many bytes.
    pub test_bytes: Option<u64>,
}

/// One worker's writes since its last seal.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct WriteSample {
    /// The probe that this answers; the default before the first one.
    pub probe_id: ProbeId,
    /// Of the files that are open for writing now. A seal would copy these.
    pub open: WriteCounts,
    /// Of all files that any sample has found open. These never decrease between two seals.
    pub total: WriteCounts,
    /// The result of `WriteProbe::test_bytes`.
    pub test_bytes_per_second: Option<u64>,
}

impl WriteSample {
    /// Excludes the workers that only write logs.
    const MIN_WRITER_BYTES: u64 = 256 << 10;

    pub fn is_writer(&self) -> bool {
        self.open.estimate_bytes() >= Self::MIN_WRITER_BYTES
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct WriteCounts {
    /// The distinct bytes that local ranks are known to have written.
    pub written_bytes: u64,
    /// What the files' lengths have gained. It includes preallocations, unlogged writes, and the writes of
    /// other workers to a shared file.
    pub extension_bytes: u64,
}

impl WriteCounts {
    /// Combines the counts of two workers, which can see the same extension.
    pub fn combine_workers(self, other: Self) -> Self {
        Self {
            written_bytes: self.written_bytes.saturating_add(other.written_bytes),
            extension_bytes: self.extension_bytes.max(other.extension_bytes),
        }
    }

    pub fn estimate_bytes(self) -> u64 {
        self.written_bytes.max(self.extension_bytes)
    }

    pub fn estimate_growth_since(self, earlier: Self) -> u64 {
        let written_bytes = self.written_bytes.saturating_sub(earlier.written_bytes);
        written_bytes.max(self.extension_bytes.saturating_sub(earlier.extension_bytes))
    }
}
