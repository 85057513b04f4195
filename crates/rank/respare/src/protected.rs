//! The protocol of a rank that runs under an agent: generations, restores and checkpoint calls.

use std::io::{self, Write};
use std::os::fd::OwnedFd;
use std::path::PathBuf;
use std::sync::atomic::Ordering::SeqCst;

use respare_output_client::lazy_pages::discard_lazily_freed_pages;
use respare_output_client::regions::{RegionsOutput, encode_changed_names};
use respare_rank_ipc::{
    AgentAddress, CallArrival, Greeting, MappingCache, MonotonicTime, RankMessage, RegionTable,
    ResumeState, SnapshotSource, SupervisorMessage,
};
use respare_types::ranks::MessageCount;
use respare_types::{Generation, Step};

use crate::agent_link::AgentLink;
use crate::deferred_signals::DeferredSignals;
use crate::snapshot::{LiveState, RegionView, match_regions, scatter_regions};
use crate::{Error, Result};

/// Completes "cannot ..." for the errors of [`RegionsOutput`].
const STAGE_OUTPUT: &str = "stage the program's output";
const MAP_BUFFER: &str = "map a snapshot buffer";
/// The regions for [`encode_changed_names`] and [`RegionsOutput::encode_stdin_position`]. No name of the C API
/// contains a null byte.
const INTERNAL_REGIONS: [&str; 2] = ["\0held files", "\0stdin position"];

/// The contents of [`INTERNAL_REGIONS`]. A snapshot omits the empty ones.
type InternalContents = [Vec<u8>; 2];

fn add_internal_regions<'a>(
    mut regions: Vec<RegionView<'a>>,
    contents: &'a mut InternalContents,
) -> Vec<RegionView<'a>> {
    let internal = INTERNAL_REGIONS.into_iter().zip(contents).filter(|(_, it)| !it.is_empty());
    regions.extend(internal.map(|(name, bytes)| RegionView::from_slice(name, bytes)));
    regions
}

/// A saved snapshot whose region table has been verified.
struct SavedSnapshot {
    source: SnapshotSource,
    file: OwnedFd,
    table: RegionTable,
}

/// The state that ends with a generation.
#[derive(Default)]
struct Timeline {
    generation: Generation,
    resume: Option<ResumeState>,
    /// Present from its arrival until the first checkpoint call.
    saved: Option<SavedSnapshot>,
    has_restored_regions: bool,
    /// For [`RegionsOutput::restore_stdin_position`].
    stdin_position: Vec<u8>,
    has_requested_restart_files: bool,
    next_call: u64,
    is_stop_requested: bool,
    /// Present between `WriteRestartFiles` and `complete_checkpoint`.
    restart_write_directory: Option<PathBuf>,
}

pub(crate) struct ProtectedRank {
    pub link: &'static AgentLink,
    pub flush_hook: Option<fn()>,
    pub output: RegionsOutput,
    mappings: MappingCache,
    has_touched_regions: bool,
    timeline: Timeline,
}

impl ProtectedRank {
    /// Joins the job and starts the first generation. Returns `None` outside respare.
    pub fn join(can_roll_back_in_place: bool) -> Result<Option<Self>> {
        let Some(address) = AgentAddress::read_environment().map_err(Error::Usage)? else {
            eprintln!("respare: running unprotected; start with `respare run` to survive failures");
            return Ok(None);
        };
        let link = AgentLink::join(&address, can_roll_back_in_place)
            .map_err(Error::wrap_io("join the agent"))?;
        let output =
            RegionsOutput::connect(can_roll_back_in_place).map_err(Error::wrap_io(STAGE_OUTPUT))?;
        let (mappings, has_touched_regions, timeline) = Default::default();
        let mut rank =
            Self { link, flush_hook: None, output, mappings, has_touched_regions, timeline };
        let (generation, resume) = link.wait_for_generation()?;
        rank.start_generation(generation, resume)?;
        Ok(Some(rank))
    }

    /// Waits for a generation after the current one, and enters it or lets the agent relaunch the rank.
    pub fn start_next_generation(&mut self) -> Result<()> {
        let (generation, resume) = self.link.wait_for_generation()?;
        if let Some(cause) =
            self.output.find_rollback_obstacle().map_err(Error::wrap_io("inspect the process"))?
        {
            // Before `GenerationStarted`, the agent answers a failure with a new process.
            AgentAddress::exit_with_failure(cause, |identity, cause| Greeting::Crashed {
                identity,
                cause,
            });
        }
        self.start_generation(generation, resume)
    }

    fn start_generation(
        &mut self,
        generation: Generation,
        resume: Option<ResumeState>,
    ) -> Result<()> {
        self.flush_output();
        if resume.is_some() {
            self.output.begin_generation(generation).map_err(Error::wrap_io(STAGE_OUTPUT))?;
        }
        self.timeline = Timeline { generation, resume, ..Timeline::default() };
        self.link.control.reset_calls();
        self.link.send(&RankMessage::GenerationStarted(generation))
    }

    pub fn get_generation(&self) -> Generation {
        self.timeline.generation
    }

    pub fn has_generation_ended(&self) -> bool {
        self.link.control.get_generation() != self.timeline.generation
    }

    pub fn get_restored_step(&self) -> Option<u64> {
        self.output.note_resume_query();
        self.timeline.resume.map(|resume| resume.step.0)
    }

    pub fn is_stop_requested(&self) -> bool {
        self.timeline.is_stop_requested
    }

    fn flush_output(&self) {
        let _ = io::stdout().flush();
        self.flush_hook.inspect(|flush| flush());
    }

    /// Waits for the snapshot of the epoch being resumed. Returns `None` on a fresh start.
    fn wait_for_saved_snapshot(&mut self) -> Result<Option<&SavedSnapshot>> {
        if self.timeline.next_call > 0 {
            let message = "the saved state is available only before the first checkpoint call";
            return Err(Error::Usage(message.into()));
        }
        self.output.note_resume_query();
        while self.timeline.resume.is_some() && self.timeline.saved.is_none() {
            let (source, file) = self.link.wait_for_snapshot_source()?;
            let snapshot =
                self.mappings.map_snapshot(&source, &file).map_err(Error::wrap_io(MAP_BUFFER))?;
            match RegionTable::read(&snapshot) {
                Ok(table) => self.timeline.saved = Some(SavedSnapshot { source, file, table }),
                Err(_) => self.link.send(&RankMessage::RestoreFailed)?,
            }
        }
        Ok(self.timeline.saved.as_ref())
    }

    pub fn get_saved_size(&mut self, name: &str) -> Result<Option<usize>> {
        Ok(self.wait_for_saved_snapshot()?.and_then(|saved| saved.table.get_size(name)))
    }

    pub fn get_restart_read_directory(&mut self) -> Result<Option<PathBuf>> {
        let saved = self.wait_for_saved_snapshot()?;
        let directory = saved.and_then(|saved| saved.source.restart_directory.clone());
        self.timeline.has_requested_restart_files = true;
        Ok(directory)
    }

    /// Touches the memory of a new process that resumes. On a spare this overlaps the rebuild.
    ///
    /// Every generation asks for huge pages, so that a relaunched rank reuses those of its
    /// predecessor. A fresh start leaves the first touch, and so the NUMA placement, to the program.
    pub fn prepare_restore(&mut self, regions: &[RegionView<'_>]) {
        if std::mem::replace(&mut self.has_touched_regions, true) {
            return;
        }
        regions.iter().for_each(RegionView::request_huge_pages);
        if self.timeline.resume.is_some() {
            regions.iter().for_each(RegionView::populate_pages);
        }
    }

    /// Fills `regions`, unless this is a fresh start.
    pub fn restore(&mut self, regions: &[RegionView<'_>]) -> Result<()> {
        while self.wait_for_saved_snapshot()?.is_some()
            && let Some(SavedSnapshot { source, file, table }) = &self.timeline.saved
        {
            let mut contents =
                INTERNAL_REGIONS.map(|name| vec![0; table.get_size(name).unwrap_or(0)]);
            let regions = add_internal_regions(regions.to_vec(), &mut contents);
            let ordered_regions = match_regions(table, &regions)?;
            let snapshot =
                self.mappings.map_snapshot(source, file).map_err(Error::wrap_io(MAP_BUFFER))?;
            self.timeline.has_restored_regions =
                scatter_regions(table, &snapshot, &ordered_regions).is_ok();
            self.mappings.release_scarce_addresses();
            if self.timeline.has_restored_regions {
                [self.output.restored_names, self.timeline.stdin_position] = contents;
                break;
            }
            self.timeline.saved = None;
            self.link.send(&RankMessage::RestoreFailed)?;
        }
        Ok(())
    }

    /// Enters a checkpoint call. If the result is `false`, the caller continues with `stop_at_limit`.
    #[inline]
    pub fn try_pass_call(&mut self, step: u64) -> Result<bool> {
        let call = self.timeline.next_call;
        if call == 0 {
            self.finish_initialization(step)?;
            self.flush_output();
        }
        self.output.enter_step(step).map_err(Error::wrap_io(STAGE_OUTPUT))?;
        if call == 0 {
            let result = self.output.restore_stdin_position(&self.timeline.stdin_position);
            result.map_err(Error::wrap_io("restore the position in stdin"))?;
        }
        self.timeline.next_call = call + 1;
        self.link.control.lease.wait_until_valid();
        Ok(self.link.control.enter_call(call))
    }

    /// Checks that a resumed rank continues exactly from the saved state.
    #[cold]
    fn finish_initialization(&mut self, step: u64) -> Result<()> {
        let Some(resume) = self.timeline.resume else { return Ok(()) };
        let saved = self.wait_for_saved_snapshot()?.expect("the rank resumes");
        let internal_count =
            INTERNAL_REGIONS.iter().filter_map(|name| saved.table.get_size(name)).count();
        let has_regions = saved.table.entries.len() > internal_count;
        let entries = saved.source.restart_directory.as_ref().map(std::fs::read_dir).transpose();
        // A program that has read its restart files may have removed their directory.
        let has_files = entries.map_or(true, |entries| entries.into_iter().flatten().count() > 0);
        // At step 0 a model starts from its initial conditions, which equal its restart files.
        let must_read_files = has_files && resume.step.0 > 0;
        let problem = if has_regions && !self.timeline.has_restored_regions {
            "the protected regions have not been restored; call restore first".to_owned()
        } else if must_read_files && !self.timeline.has_requested_restart_files {
            "the restart files have not been read; ask for their directory first".to_owned()
        } else if step != resume.step.0 {
            format!("the first checkpoint call has step {step}; it must have the restored step")
        } else {
            if internal_count > 0 && !self.timeline.has_restored_regions {
                self.restore(&[])?;
            }
            self.timeline.saved = None;
            self.timeline.is_stop_requested = resume.is_stop_requested;
            return Ok(());
        };
        Err(Error::Usage(format!("the job resumes at step {}, but {problem}", resume.step)))
    }

    /// Follows the supervisor's instructions at a call that `try_pass_call` did not pass. Returns
    /// whether the program must now write its restart files.
    #[cold]
    pub fn stop_at_limit(
        &mut self,
        step: u64,
        regions: Vec<RegionView<'_>>,
        uses_restart_files: bool,
        message_counts: Vec<MessageCount>,
    ) -> Result<bool> {
        let arrived_at = MonotonicTime::now();
        if self.has_generation_ended() {
            return Err(Error::Rollback);
        }
        self.flush_output();
        let mut contents = self.encode_internal_regions()?;
        let state = LiveState::new(add_internal_regions(regions, &mut contents));
        self.mappings.release_scarce_addresses();
        self.link.control.has_left_barrier.store(false, SeqCst);
        self.link.send(&RankMessage::ArrivedAtLimit(CallArrival {
            call: self.timeline.next_call - 1,
            step: Step(step),
            arrived_at,
            uses_restart_files,
            size: state.get_size(),
            message_counts,
        }))?;
        self.serve_requests(&state)?;
        Ok(self.timeline.restart_write_directory.is_some())
    }

    fn encode_internal_regions(&self) -> Result<InternalContents> {
        let position = self.output.encode_stdin_position();
        Ok([encode_changed_names(), position.map_err(Error::wrap_io("inspect stdin"))?])
    }

    pub fn get_restart_write_directory(&self) -> Option<&PathBuf> {
        self.timeline.restart_write_directory.as_ref()
    }

    pub fn complete_checkpoint(
        &mut self,
        is_valid: bool,
        regions: Vec<RegionView<'_>>,
    ) -> Result<()> {
        let directory = self.timeline.restart_write_directory.take();
        self.flush_output();
        self.output
            .finish_restart_files(directory.as_deref())
            .map_err(Error::wrap_io(STAGE_OUTPUT))?;
        let mut contents = self.encode_internal_regions()?;
        let state = LiveState::new(add_internal_regions(regions, &mut contents));
        self.link.send(&RankMessage::RestartFilesWritten { is_valid, size: state.get_size() })?;
        self.serve_requests(&state)
    }

    /// Executes the supervisor's requests until the program can continue.
    fn serve_requests(&mut self, state: &LiveState<'_>) -> Result<()> {
        // In blocking mode the regions are the snapshot until `Continue`, so no handler may change them.
        let mut deferred_signals = None;
        loop {
            match self.link.wait_for_reply()? {
                (SupervisorMessage::Continue { is_stop_requested }, _) => {
                    self.timeline.is_stop_requested |= is_stop_requested;
                    drop(deferred_signals);
                    return self.leave_cut();
                }
                (SupervisorMessage::WriteRestartFiles { directory }, _) => {
                    self.timeline.restart_write_directory = Some(directory);
                    return self.output.discard_stdout().map_err(Error::wrap_io(STAGE_OUTPUT));
                }
                (
                    SupervisorMessage::CopySnapshot {
                        epoch,
                        buffer,
                        offer,
                        must_wait,
                        thread_count,
                    },
                    Some(file),
                ) => {
                    self.output.mark_cut(epoch).map_err(Error::wrap_io(STAGE_OUTPUT))?;
                    let started_at = MonotonicTime::now();
                    let table = state.gather_regions(
                        self.mappings
                            .map_buffer(buffer, &file)
                            .map_err(Error::wrap_io(MAP_BUFFER))?,
                        &offer,
                        thread_count,
                    );
                    self.mappings.release_scarce_addresses();
                    let finished_at = MonotonicTime::now();
                    let message = RankMessage::SnapshotCopied { table, started_at, finished_at };
                    self.link.send(&message)?;
                    if !must_wait {
                        return self.leave_cut();
                    }
                }
                (
                    request @ (SupervisorMessage::DescribeSnapshot { epoch }
                    | SupervisorMessage::DescribePackedSnapshot { epoch }),
                    _,
                ) => {
                    deferred_signals.get_or_insert_with(DeferredSignals::start);
                    self.output.mark_cut(epoch).map_err(Error::wrap_io(STAGE_OUTPUT))?;
                    discard_lazily_freed_pages();
                    self.link.send(&match request {
                        SupervisorMessage::DescribeSnapshot { .. } => {
                            RankMessage::SnapshotDescribed(state.describe_live_memory())
                        }
                        _ => state.describe_packed_memory(),
                    })?;
                }
                (message, _) => unreachable!("{message:?} is no answer in a checkpoint call"),
            }
        }
    }

    fn leave_cut(&mut self) -> Result<()> {
        let has_waited = self.output.wait_for_files().map_err(Error::wrap_io(STAGE_OUTPUT))?;
        self.link.control.has_left_barrier.store(!has_waited, SeqCst);
        Ok(())
    }

    /// Tells the supervisor that this rank makes no more checkpoint calls.
    pub fn announce_finalization(&mut self) -> Result<()> {
        if let Some(step) = self.get_restored_step().filter(|_| self.timeline.next_call == 0) {
            return Err(Error::Usage(format!(
                "the job resumes at step {step}, but this rank finalizes without a successful \
                 checkpoint call for that step"
            )));
        }
        self.flush_output();
        self.link.send(&RankMessage::Finalizing)
    }
}
