//! The state that the tasks of a process manager share.

use std::collections::BTreeSet;
use std::io;
use std::ops::Range;
use std::path::PathBuf;
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use respare_net::exchange::{Bytes, Exchange};
use respare_types::locality::RankLocalities;
use respare_types::ranks::{ProgramEnding, RankFailure, RankFailureKind};
use respare_types::{Layout, Rank};

use crate::fence::Fence;

/// The program's failure on one rank can make MPI fail on others, or end the site's launcher. Those
/// failures are reported after this delay, so that they cause no rollback before the job ends.
pub const SECONDARY_FAILURE_DELAY: Duration = Duration::from_secs(2);

/// Returns whether `error` means that a helper process was killed. Any other error would recur.
pub(crate) fn is_disconnection(error: &io::Error) -> bool {
    use io::ErrorKind::{BrokenPipe, ConnectionReset, UnexpectedEof};
    matches!(error.kind(), UnexpectedEof | ConnectionReset | BrokenPipe)
}

/// A failure that the process manager has observed.
#[derive(Debug)]
pub enum ManagerFailure {
    Rank(RankFailure),
    /// This node cannot run MPI ranks, for this reason. Another node may be able to.
    Node(String),
}

impl From<io::Error> for ManagerFailure {
    fn from(error: io::Error) -> Self {
        Self::Node(format!("cannot start MPI ranks: {error}"))
    }
}

pub(crate) struct GenerationContext {
    pub layout: Layout,
    /// The end of each application's range of ranks.
    pub application_ends: Vec<u32>,
    pub interface: Option<String>,
    pub processor_variables: Vec<(String, String)>,
    pub rank_localities: RankLocalities,
    pub is_oversubscribed: bool,
    pub exchange: Exchange,
    pub directory: PathBuf,
    /// The PMI key-value space or PMIx namespace. It differs between jobs and generations.
    pub namespace: String,
    pub fence: Fence,
    pub connected_ranks: Mutex<BTreeSet<u32>>,
    /// Whether the ranks have begun to compute without MPI.
    pub is_closed: AtomicBool,
    pub on_failure: Box<dyn Fn(ManagerFailure) + Send + Sync>,
}

impl GenerationContext {
    pub fn get_local_ranks(&self) -> Range<u32> {
        self.layout.get_worker_ranks(self.exchange.get_worker_index())
    }

    /// Waits until `rank` may proceed in `MPI_Init`. After a failure it reports the failure and
    /// never returns.
    pub async fn admit_rank(&self, rank: Rank) {
        if self.is_closed.load(Ordering::Relaxed) {
            let description = "called MPI_Init after its first checkpoint call; call it before";
            self.report_error(rank, description.to_owned());
        } else if let Err(error) = self.fence.exclude_old_ranks(&self.exchange).await {
            (self.on_failure)(self.classify_error("cannot start under MPI", error));
        } else {
            return;
        }
        std::future::pending().await
    }

    pub fn record_connection(&self, rank: Rank) {
        self.connected_ranks.lock().unwrap().insert(rank.0);
    }

    pub fn report_error(&self, rank: Rank, description: String) {
        let failure =
            RankFailure { ending: None, rank, kind: RankFailureKind::Errored, description };
        (self.on_failure)(ManagerFailure::Rank(failure));
    }

    pub fn report_abort(&self, rank: Rank, error_code: i32, message: &str) {
        // Open MPI 4 and MPICH 5 send a placeholder, and print their message on stderr.
        let detail = match message.trim() {
            "" | "N/A" | "abort" => String::new(),
            message => format!(": {message}"),
        };
        let description = format!("called MPI_Abort with error code {error_code}{detail}");
        let ending = Some(ProgramEnding::from_exit_status(error_code as u8));
        let failure = RankFailure { rank, kind: RankFailureKind::Errored, description, ending };
        (self.on_failure)(ManagerFailure::Rank(failure));
    }

    pub fn create_crash(&self, description: String) -> RankFailure {
        let rank = Rank(self.get_local_ranks().start);
        RankFailure { ending: None, rank, kind: RankFailureKind::Crashed, description }
    }

    /// Reports a failure of the process manager itself, which a new generation can repair.
    pub fn report_crash(&self, description: String) {
        (self.on_failure)(ManagerFailure::Rank(self.create_crash(description)));
    }

    /// Returns the failure for `error`, which has caused `problem`.
    pub fn classify_error(&self, problem: &str, error: io::Error) -> ManagerFailure {
        use io::ErrorKind::{QuotaExceeded, ReadOnlyFilesystem, StorageFull, Unsupported};
        let crash = self.create_crash(format!("{problem}: {error}"));
        match error.kind() {
            StorageFull | QuotaExceeded | ReadOnlyFilesystem => ManagerFailure::Node(format!(
                "cannot write to {} in its --ram-directory: {error}",
                self.directory.display()
            )),
            Unsupported => {
                ManagerFailure::Rank(RankFailure { kind: RankFailureKind::Errored, ..crash })
            }
            _ => ManagerFailure::Rank(crash),
        }
    }

    /// Fences the local ranks. Fails if a rank of an earlier generation may have reached them.
    pub fn guard_ranks(&self, is_before_exchange: bool) -> Result<(), ManagerFailure> {
        match self.fence.guard_ranks(is_before_exchange) {
            Ok(false) => Ok(()),
            Ok(true) => Err(ManagerFailure::Rank(
                self.create_crash("received a connection from outside its generation".into()),
            )),
            Err(error) => Err(self.classify_error("cannot be fenced against old ranks", error)),
        }
    }

    /// Runs the barrier with index `barrier_index` across all nodes and returns their `data`. After
    /// a failure it reports the failure and never returns.
    pub async fn run_barrier(&self, barrier_index: u64, data: Vec<u8>) -> Vec<Bytes> {
        self.run_optionally_guarded_barrier(barrier_index, data, true).await
    }

    /// Like [`Self::run_barrier`], but fences the local ranks first only if `is_guarded`.
    pub async fn run_optionally_guarded_barrier(
        &self,
        barrier_index: u64,
        data: Vec<u8>,
        is_guarded: bool,
    ) -> Vec<Bytes> {
        let result = async {
            if is_guarded {
                self.guard_ranks(true)?;
            }
            let key = format!("mpi-barrier-{barrier_index}");
            let result = self.exchange.allgather(&key, data).await;
            result.map_err(|error| {
                self.classify_error("cannot complete an MPI barrier", io::Error::other(error))
            })
        };
        match result.await {
            Ok(contributions) => contributions,
            Err(failure) => {
                (self.on_failure)(failure);
                std::future::pending().await
            }
        }
    }
}
