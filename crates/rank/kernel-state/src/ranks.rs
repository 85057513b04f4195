//! The collective operations with which the ranks agree on the kernel state that they share.

use std::hash::{DefaultHasher, Hash, Hasher};
use std::io;
use std::sync::LazyLock;

use serde::Serialize;
use serde::de::DeserializeOwned;

/// All ranks of the job, which call these methods in the same order.
pub trait Ranks {
    /// Returns whether any rank passes `true`. No rank returns before all have called it.
    fn is_any_set(&self, flag: bool) -> bool;

    fn wait_for_ranks(&self) {
        self.is_any_set(false);
    }

    /// Returns the `bytes` of every rank, in the order of the ranks.
    fn gather_bytes(&self, bytes: &[u8]) -> Vec<Vec<u8>>;

    fn get_own_index(&self) -> usize;
}

/// The job's ranks, or this one alone while MPI is not initialized.
#[derive(Clone, Copy)]
pub(crate) struct RankGroup<'a>(pub Option<&'a dyn Ranks>);

impl RankGroup<'_> {
    pub fn is_connected(self) -> bool {
        self.0.is_some()
    }

    pub fn is_any_set(self, flag: bool) -> bool {
        self.0.map_or(flag, |ranks| ranks.is_any_set(flag))
    }

    pub fn wait_for_ranks(self) {
        self.0.inspect(|ranks| ranks.wait_for_ranks());
    }

    pub fn get_own_index(self) -> usize {
        self.0.map_or(0, Ranks::get_own_index)
    }

    pub fn gather_values<T: Serialize + DeserializeOwned>(self, value: T) -> Vec<T> {
        let Some(ranks) = self.0 else { return vec![value] };
        let parts = ranks.gather_bytes(&postcard::to_stdvec(&value).expect("it is plain data"));
        let decode = |part: &Vec<u8>| postcard::from_bytes(part).expect("all ranks run one build");
        parts.iter().map(decode).collect()
    }
}

pub(crate) fn compute_hash(value: impl Hash) -> u64 {
    let mut hasher = DefaultHasher::new();
    value.hash(&mut hasher);
    hasher.finish()
}

/// Returns a number that the processes of one running kernel share.
pub(crate) fn get_host_id() -> u64 {
    static HOST_ID: LazyLock<u64> = LazyLock::new(|| {
        let boot_id: io::Result<_> = std::fs::read("/proc/sys/kernel/random/boot_id");
        compute_hash(
            boot_id.unwrap_or_else(|_| rustix::system::uname().nodename().to_bytes().into()),
        )
    });
    *HOST_ID
}
