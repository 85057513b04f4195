//! Saves an image at a cut, and restores one.

use std::ffi::c_int;
use std::ops::Range;
use std::sync::atomic::Ordering::Relaxed;
use std::thread;
use std::time::Duration;

use respare_coding::{PackingIndex, PageSelection, update_placement};
use respare_image_abi::vdso::MovedCode;
use respare_image_abi::{CpuSet, IdChanges, SuspendedProcess};
use respare_kernel_state::{
    FileUses, KernelState, MpiInputs, Obstacle, ProcessAudit, Ranks, check_children, skip_capture,
};
use respare_output_client::OutputClient;
use respare_rank_ipc::{
    ImageTrailer, LaunchRecord, MappingCache, MonotonicTime, MpiContext, MpiLaunch, RankMessage,
    SnapshotSize, SupervisorMessage, choose_copy_thread_count,
};
use respare_types::Step;
use rustix::process::{Resource, getrlimit};
use serde::{Deserialize, Serialize};

use crate::agent_link::{
    AgentLink, Received, fail_generation, fail_restore, fail_unsupported, require_success,
};
use crate::collectives::Collectives;
use crate::host_variables::{find_host_variables, update_host_variables};
use crate::image_bytes::ImageBytes;
use crate::memory::{
    AddressSpace, CapturedMemory, FileCatalog, MemoryRestorer, PageReserve, WritePredictor,
    capture_memory, find_held_path, is_scratch_file, list_lower_files, start_holder,
};
use crate::mpi::{MpiLibrary, apply_environment_changes};
use crate::polling::SleepingYields;
use crate::scratch_contents::{read_contents, take_contents};
use crate::tree::{ProcessTree, SavedTree, SuspendedTree};

const PROGRESS_INTERVAL: Duration = Duration::from_millis(1);
/// Completes "cannot ..." for the errors of [`OutputClient`].
pub(crate) const STAGE_OUTPUT: &str = "stage the program's output";

/// The `process` of an [`ImageTrailer`].
#[derive(Serialize, Deserialize)]
struct ProcessDescription<Space, Inputs> {
    space: Space,
    mpi_inputs: Inputs,
    kernel_state: KernelState,
    /// See [`take_contents`].
    content_lengths: Vec<usize>,
    resume_address: usize,
    tree: SavedTree,
}

/// What cuts and restores use.
pub(crate) struct Imager {
    pub link: &'static AgentLink,
    pub audit: ProcessAudit,
    pub catalog: FileCatalog,
    pub buffers: MappingCache,
    pub predictor: WritePredictor,
    /// The extents of the latest image. Pages keep their offsets in the next one.
    pub placement: Vec<Range<usize>>,
    pub launch: LaunchRecord,
    pub tree: ProcessTree,
    /// `None` unless MPI is initialized and not finalized.
    pub mpi: Option<MpiLibrary>,
    pub mpi_inputs: MpiInputs,
}

impl Imager {
    /// Runs the first `MPI_Init`, and records what a later one needs. Returns the provided thread level.
    pub fn initialize_mpi(&mut self, launch: &MpiLaunch, output: &OutputClient) -> c_int {
        apply_environment_changes(launch);
        let host_variables = find_host_variables(self.tree.get_launch_variables());
        let working_directory = std::env::current_dir().unwrap_or_default().into();
        let temporary_paths = require_success(STAGE_OUTPUT, output.list_temporary_paths());
        let initialize =
            || self.audit.run_mpi_initialization(|| MpiLibrary::start(launch, self.link));
        let (library, inputs) = MpiInputs::record(&temporary_paths, initialize, |mut paths| {
            paths.extend(require_success("list its libraries", list_lower_files()));
            paths.retain(|path| is_scratch_file(path));
            paths
        });
        let library = library.map_err(|error| error.to_string()).flatten();
        let library = library.unwrap_or_else(|cause| fail_unsupported(&cause));
        *self.launch.mpi_context =
            MpiContext { working_directory, host_variables, has_inputs: !inputs.is_empty() };
        // The default can come from a file of this host.
        let thread_level = launch.thread_level.or(Some(library.thread_level));
        self.launch.mpi = Some(MpiLaunch { thread_level, ..launch.clone() });
        self.mpi = Some(library);
        self.mpi_inputs = inputs;
        library.thread_level
    }

    /// Takes this rank's part in a cut. Returns whether the program should stop.
    pub fn save_image(&mut self, output: &mut OutputClient, process: SuspendedProcess) {
        self.buffers.release_scarce_addresses();
        self.predictor.pause_clock();
        // The members continue when the rank does.
        let (memory, trailer, content_bytes, _members) = match self.capture_process(output, process)
        {
            Ok(image) => image,
            Err(refusal) => {
                self.link.send(&refusal);
                return;
            }
        };
        let page_bytes: usize = memory.iterate_pieces().map(<[u8]>::len).sum();
        let size = SnapshotSize {
            total_bytes: page_bytes + trailer.len(),
            region_bytes: page_bytes + content_bytes,
        };
        let (step, held_since) = (Step(process.step), process.held_since);
        self.link.send(&RankMessage::CutPrepared { step, size, held_since });
        let (mut image, mut has_holder) = (ImageBytes::new(&memory, trailer), false);
        loop {
            let request = self.wait_for_request();
            let started_at = MonotonicTime::now();
            match request {
                (SupervisorMessage::Continue { .. }, _) => break,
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
                    require_success(STAGE_OUTPUT, output.mark_cut(epoch));
                    // A blocking epoch is copied only after its commit.
                    self.predictor.record_commit(has_holder);
                    let buffer =
                        require_success("map a buffer", self.buffers.map_buffer(buffer, &file));
                    let thread_count = choose_copy_thread_count(size.total_bytes, thread_count);
                    let table = image.copy_to_slots(buffer, &offer, thread_count);
                    self.buffers.release_scarce_addresses();
                    let finished_at = MonotonicTime::now();
                    self.link.send(&RankMessage::SnapshotCopied { table, started_at, finished_at });
                    if !must_wait {
                        break;
                    }
                }
                (SupervisorMessage::DescribeSnapshot { epoch }, _) => {
                    require_success(STAGE_OUTPUT, output.mark_cut(epoch));
                    self.link.send(&image.describe_live_memory(false, |_| {}, started_at));
                }
                (SupervisorMessage::DescribePackedSnapshot { epoch }, _) => {
                    require_success(STAGE_OUTPUT, output.mark_cut(epoch));
                    self.link.send(&image.describe_live_memory(true, |_| {}, started_at));
                }
                (
                    SupervisorMessage::DescribeSharedSnapshot { epoch, min_unchanged_time },
                    Some(socket),
                ) => {
                    require_success(STAGE_OUTPUT, output.mark_cut(epoch));
                    let share_pages = |index: &mut PackingIndex| {
                        let pages = self.predictor.choose_shared_pages(
                            &memory.space,
                            index,
                            min_unchanged_time,
                        );
                        index.set_shared_pages(pages.unwrap_or_default());
                        has_holder = !index.get_shared_pages().is_empty();
                        if has_holder {
                            // After a failure the agent finds the socket closed.
                            let _ = start_holder(socket, memory.space.list_shared_blocks(index));
                        }
                    };
                    self.link.send(&image.describe_live_memory(true, share_pages, started_at));
                }
                (message, _) => unreachable!("{message:?} is no answer in a cut"),
            }
        }
        require_success(STAGE_OUTPUT, output.finish_cut());
        require_success(STAGE_OUTPUT, output.wait_for_files());
        self.predictor.resume_clock();
    }

    /// Takes the part in a cut of a rank that saves no image.
    pub fn skip_image(&self) {
        skip_capture(self.find_ranks().as_deref());
    }

    fn find_ranks(&self) -> Option<Box<dyn Ranks>> {
        Some(Box::new(Collectives { communicator: self.mpi?.communicator, link: self.link }))
    }

    /// Returns the memory of the image, the bytes that follow its pages and how many of them are scratch files,
    /// or the message that refuses the cut.
    fn capture_process(
        &mut self,
        output: &OutputClient,
        process: SuspendedProcess,
    ) -> Result<(CapturedMemory, Vec<u8>, usize, SuspendedTree), RankMessage> {
        let (members, tree) = check_children(self.launch.tree.has_members)
            .and_then(|()| self.tree.capture())
            .inspect_err(|_| self.skip_image())
            .map_err(create_refusal)?;
        let temporary_paths = require_success(STAGE_OUTPUT, output.list_temporary_paths());
        let temporary_paths = &self.mpi_inputs.add_removed_paths(temporary_paths);
        let is_shared_in_tree = |inode| members.files.has_mapping(inode);
        let node = &self.link.get_control().late_cut;
        let free_bytes =
            node.available_bytes.load(Relaxed) / node.local_rank_count.load(Relaxed).max(1);
        let mut memory = capture_memory(
            &mut self.catalog,
            temporary_paths,
            output.list_mappings(),
            is_shared_in_tree,
            free_bytes as usize,
        )
        .inspect_err(|_| self.skip_image())
        .map_err(|obstacle| RankMessage::CutRefused { obstacle, is_transient: false })?;
        let files = FileUses {
            mappings: &memory.shared_mappings,
            private_mappings: &memory.private_mappings,
            temporary_paths,
            member_files: &members.files,
        };
        let mut kernel_state =
            self.audit.capture(&files, self.find_ranks().as_deref()).map_err(create_refusal)?;
        self.placement = update_placement(&self.placement, &memory.space.extents);
        memory.space.extents.clone_from(&self.placement);
        report_referenced_files(self.link, &memory.space, &kernel_state);
        let (content_lengths, mut bytes) = take_contents(&mut kernel_state);
        let resume_address = process.resume as usize;
        let description = ProcessDescription {
            space: &memory.space,
            mpi_inputs: &self.mpi_inputs,
            kernel_state,
            content_lengths,
            resume_address,
            tree,
        };
        let process = postcard::to_stdvec(&description).expect("a description is serializable");
        let trailer = ImageTrailer { launch: self.launch.clone(), process }.encode();
        let content_bytes = bytes.len();
        bytes.reserve_exact(trailer.len());
        bytes.extend(trailer);
        Ok((memory, bytes, content_bytes, members))
    }

    fn wait_for_request(&self) -> Received {
        let Some(mpi) = self.mpi else { return self.link.receive() };
        loop {
            match self.link.receive_within(PROGRESS_INTERVAL) {
                Some(received) => return received,
                None if self.link.get_control().is_progress_paused.load(Relaxed) => {}
                None => mpi.make_progress(),
            }
        }
    }

    /// Starts MPI and replaces the upper half. Returns the address of its `resume` function,
    /// its new ids, its old and new CPUs, and its old vDSO.
    ///
    /// # Safety
    /// No thread uses the upper half any more.
    pub unsafe fn restore_image(
        &mut self,
        output: &mut OutputClient,
    ) -> (usize, IdChanges, [CpuSet; 2], Option<MovedCode>) {
        let (SupervisorMessage::Relaunch(launch), _) = self.link.receive() else {
            unreachable!("a resumed generation starts with the launch record");
        };
        self.launch = launch;
        let _yields = SleepingYields::begin();
        self.launch.mpi.as_ref().inspect(|launch| apply_environment_changes(launch));
        update_host_variables(&self.launch.mpi_context.host_variables);
        // SAFETY: the caller's obligation is the same.
        let restorer = unsafe { MemoryRestorer::new(output.list_mappings()) }
            .unwrap_or_else(|error| fail_restore(&format!("cannot clear its memory: {error}")));
        let Self { link, audit, catalog, buffers, predictor, launch, tree, mpi, .. } = self;
        let mut restore_memory = || {
            let mut description = receive_memory(link, &restorer, catalog, buffers, predictor);
            description
                .kernel_state
                .keep_files(&require_success(STAGE_OUTPUT, output.list_kept_paths()));
            let find_first_version =
                |path: &_| find_held_path(path).filter(|it| it.starts_with("/proc"));
            description.kernel_state.redirect_edited_scripts(find_first_version);
            require_members(tree.restore_memory(&description.tree));
            description
        };
        let mut start_mpi = || {
            let directory = &launch.mpi_context.working_directory;
            // A call on a staged directory waits for the rebuild, which `MPI_Init` otherwise overlaps.
            if !std::env::current_dir().is_ok_and(|current| current.as_os_str() == directory) {
                // A directory that the job has since removed or renamed holds nothing for MPI.
                let _ = std::env::set_current_dir(directory);
            }
            let library =
                launch.mpi.as_ref().map(|launch| MpiLibrary::start(launch, link)).transpose();
            *mpi = library.unwrap_or_else(|cause| fail_unsupported(&cause));
        };
        let description = audit.run_mpi_initialization(|| {
            // The stack and the arena of another thread would stay mapped, which the cuts have not counted.
            if launch.mpi_context.has_inputs || getrlimit(Resource::As).current.is_some() {
                let description = restore_memory();
                let result = description.mpi_inputs.provide(start_mpi);
                result.unwrap_or_else(|error| fail_restore(&error.to_string()));
                return description;
            }
            thread::scope(|scope| {
                let memory_thread = thread::Builder::new().spawn_scoped(scope, &mut restore_memory);
                let memory_thread = require_success("create a thread", memory_thread);
                start_mpi();
                memory_thread.join().expect("a panic aborts the process")
            })
        });
        let description = description.unwrap_or_else(|error| fail_restore(&error.to_string()));
        report_referenced_files(self.link, &description.space, &description.kernel_state);
        // The first `MPI_Init` has printed the same text, so it is discarded.
        // SAFETY: a null pointer selects all streams of the lower half.
        unsafe { libc::fflush(std::ptr::null_mut()) };
        // Another rank can still wait for a message that this one has only queued.
        let make_progress = self.mpi.map(|mpi| move || mpi.make_progress());
        require_success(STAGE_OUTPUT, output.finish_reinitialization(make_progress));
        if restorer.has_moved_vdso() {
            self.launch.tree.vdso_checksum = None;
        }
        let moved_code =
            restorer.finish(&description.space).unwrap_or_else(|cause| fail_restore(&cause));
        let ranks = self.find_ranks();
        for loss in description.kernel_state.list_losses() {
            eprintln!("respare: warning: this restored rank {loss}");
        }
        let result = self.audit.restore(
            &description.kernel_state,
            ranks.as_deref(),
            &|index, target, file| self.tree.map_in_member(index, target, file),
        );
        let mut id_changes = result.unwrap_or_else(|error| fail_restore(&error.to_string()));
        require_members(self.tree.restore_kernel_state(&description.tree, &mut id_changes));
        require_success(STAGE_OUTPUT, output.finish_cut());
        // No rank may use a lock or a temporary file that another has yet to restore.
        ranks.inspect(|ranks| ranks.wait_for_ranks());
        require_members(self.tree.resume_members());
        self.placement = description.space.extents;
        self.mpi_inputs = description.mpi_inputs;
        (
            description.resume_address,
            id_changes,
            self.tree.get_launch_cpus(&description.tree),
            moved_code,
        )
    }
}

/// A member whose image does not fit this host has reported that itself.
fn require_members(result: std::io::Result<()>) {
    result.unwrap_or_else(|error| {
        fail_generation(&format!(
            "has lost a wrapper or background process in its restore: {error}"
        ))
    });
}

fn create_refusal(obstacle: Obstacle) -> RankMessage {
    RankMessage::CutRefused { obstacle: obstacle.to_string(), is_transient: obstacle.is_transient }
}

fn report_referenced_files(link: &AgentLink, space: &AddressSpace, kernel_state: &KernelState) {
    let files = kernel_state.list_inputs().chain(space.list_files());
    link.send(&RankMessage::FilesReferenced(files.collect()));
}

/// Lets a new holder replace the shared segments of the snapshot, which leaves room for the other pages.
fn share_restored_pages(
    link: &AgentLink,
    space: &AddressSpace,
    index: &PackingIndex,
    predictor: &mut WritePredictor,
) {
    let blocks = space.list_shared_blocks(index);
    predictor.inherit_blocks(&blocks);
    link.send(&RankMessage::SharedPagesRestored(space.extents.clone(), index.clone().into()));
    loop {
        match link.receive() {
            (SupervisorMessage::Continue { .. }, _) => return,
            // After a failure the agent finds the socket closed.
            (SupervisorMessage::StartHolder, Some(socket)) => {
                drop(start_holder(socket, blocks.clone()))
            }
            (message, _) => unreachable!("{message:?} is no answer in a restore"),
        }
    }
}

/// Waits for an intact image, and fills the upper half from it.
fn receive_memory(
    link: &AgentLink,
    restorer: &MemoryRestorer,
    catalog: &FileCatalog,
    buffers: &mut MappingCache,
    predictor: &mut WritePredictor,
) -> ProcessDescription<AddressSpace, MpiInputs> {
    loop {
        let reserve =
            PageReserve::allocate(link.expected_bytes, || !link.wait_for_message(Duration::ZERO));
        let (SupervisorMessage::Restore(source), Some(file)) = link.receive() else {
            unreachable!("a resumed rank receives only its snapshot");
        };
        let image = require_success("map a buffer", buffers.map_snapshot(&source, &file));
        if let Ok((trailer, packing)) = ImageTrailer::read_with_packing(&image) {
            let mut description: ProcessDescription<AddressSpace, MpiInputs> =
                postcard::from_bytes(&trailer.process).expect("a verified trailer is well formed");
            let space = &description.space;
            restorer
                .create_mappings(space, catalog, reserve)
                .unwrap_or_else(|cause| fail_restore(&cause));
            let thread_count = choose_copy_thread_count(source.snapshot_bytes, source.thread_count);
            let fill_mappings = |selection| {
                let packing = packing.as_ref().map(|index| (index, selection));
                restorer.fill_mappings(space, &image, packing, thread_count)
            };
            let result = match packing.as_ref().filter(|index| !index.get_shared_pages().is_empty())
            {
                Some(index) => fill_mappings(PageSelection::Shared)
                    .map(|()| share_restored_pages(link, space, index, predictor)),
                None => Ok(()),
            };
            let result =
                result.and_then(|()| fill_mappings(PageSelection::Unshared)).and_then(|()| {
                    let (state, lengths) =
                        (&mut description.kernel_state, &description.content_lengths);
                    read_contents(state, lengths, &image, ImageTrailer::find_start(&image)?)
                });
            if result.is_ok() {
                if let Some(index) = packing {
                    let content_bytes: usize = description.content_lengths.iter().sum();
                    link.send(&RankMessage::ImageUnpacked {
                        page_bytes: index.get_unpacked_bytes() + content_bytes,
                    });
                }
                buffers.release_scarce_addresses();
                return description;
            }
            require_success("clear its memory", restorer.remove_mappings());
        }
        buffers.release_scarce_addresses();
        link.send(&RankMessage::RestoreFailed);
    }
}
