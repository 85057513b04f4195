//! Counters that prove that rare situations occur. Faults are also triggered by them.

use strum::{EnumCount, EnumIter, IntoEnumIterator};

#[derive(Clone, Copy, Debug, PartialEq, Eq, EnumCount, EnumIter)]
pub enum Mark {
    // Transitions of the log, at the leader that commits them.
    JobFounded,
    NodesPlaced,
    JobEstablished,
    LeaderElected,
    LearnerAdded,
    VoterPromoted,
    VoterRemoved,
    EpochOpened,
    EpochSaved,
    EpochAborted,
    NodeFenced,
    SpeculationStarted,
    SpeculationAdopted,
    SpeculationCancelled,
    RolledBack,
    RebuildCompleted,
    RedundancyRestored,
    SpareRequested,
    RanksFinished,
    JobEnded,
    // Steps of one node.
    GenerationStarted,
    RanksHeld,
    SnapshotReady,
    EncodingStarted,
    EncodingEnded,
    CommitStarted,
    RebuildStarted,
    RebuildEnded,
    RestoreStarted,
    PublishingStarted,
    RanksExited,
    // Rare situations.
    GroupDissolved,
    FencedNodeRejoined,
    NodeDrained,
    HandoverCancelled,
    FaultyNodeLeft,
    CrashingWorkerReplaced,
    WaitedForUnreachableNodes,
    SlowNodeDetected,
    SpareRequestFailed,
    SpareRequestPassedOn,
    AbortedEpochRetried,
    BrokenLinkFenced,
    ParityNodePromoted,
    ParityMovedToWorkers,
    ParityReturnedToNodes,
    WorkersTooFullForParity,
    RebuiltFromPieces,
    ShardLostOnLiveNode,
    RankLostInBlockingWindow,
    RestoreFailedChecksum,
    SourceFailedChecksum,
    BaseFailedChecksum,
    SlowSourceFound,
    IncrementalEncoding,
    ScrubFoundCorruption,
    SnapshotRefused,
    RebuildRestarted,
    RestartedFromBeginning,
    CommitAndRollbackSeenTogether,
    PublishingReassigned,
    FencedNodePublished,
    RaftSnapshotSent,
    StopRequestHonored,
    // Results of a schedule.
    SucceededWithoutFault,
    SucceededWithinTolerance,
    SucceededBeyondTolerance,
    StoppedByLog,
    StoppedWithoutQuorum,
    ProgramFailed,
    // Situations that need a `Focus` to occur in a few thousand schedules.
    FormingGroupsMet,
    EndLearnedFromDismissal,
    RebuiltShardReportedLost,
    VoterAddedAfterCompaction,
    StartRefusedWithoutSeeds,
    UpdateRelayed,
    SavedAfterLongCatchUp,
    DelaysAtToleranceLimit,
    CommitAndOpeningAfterSignal,
    ParityNodeChangedStripe,
    AwaitedReplacementJoined,
    HandoverStarted,
    JobTakenOver,
    TakenOverWithoutParityNode,
    LaunchWithLearnersCancelled,
    MemberRelocated,
    EpochPostponed,
    LongTransferCompleted,
    MessageDelayedByPayload,
    SlowTransferNodeReplaced,
    SaveAbandonedAtProgramEnd,
    /// An open bug; see journal/bugs/write-errors-of-site-fence-healthy-worker.md.
    HealthyWriterReplaced,
    // Those of `Focus::Outages`.
    WaitedForNetwork,
    WaitedForFileSystemErrors,
    WaitedForUnresponsiveFileSystem,
    RestartedDuringOutage,
    LeaderElectedDuringOutage,
    OutageEnded,
    TerminatedDuringOutage,
    OutageTimedOut,
    WorkerWithoutPortReplaced,
    WorkerWithoutMountReplaced,
    FailingWriterReplaced,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Coverage([u64; Mark::COUNT]);

impl Default for Coverage {
    fn default() -> Self {
        Self([0; Mark::COUNT])
    }
}

impl Coverage {
    pub(crate) fn record_mark(&mut self, mark: Mark) {
        self.0[mark as usize] += 1;
    }

    pub(crate) fn add_counts(&mut self, other: &Self) {
        self.0.iter_mut().zip(other.0).for_each(|(count, other_count)| *count += other_count);
    }

    pub fn get_counts(&self) -> impl Iterator<Item = (Mark, u64)> {
        Mark::iter().zip(self.0)
    }
}
