//! The lower half's start, and its answers to the upper half's calls.

use std::ffi::{CStr, CString, OsStr, c_int};
use std::ops::Range;
use std::os::fd::{FromRawFd, RawFd};
use std::os::unix::ffi::{OsStrExt, OsStringExt};
use std::os::unix::net::UnixStream;
use std::path::Path;
use std::sync::{Mutex, MutexGuard, OnceLock};
use std::time::Duration;

use respare_image_abi::context::resume_context;
use respare_image_abi::placeholders::grow_descriptor_table;
use respare_image_abi::{
    Handshake, Instruction, LowerHalf, OutputPathRequest, Restoration, ResumeFunction,
    SuspendedProcess, Task, thread_pointer,
};
use respare_kernel_state::ProcessAudit;
use respare_output_client::{OutputClient, OutputMode};
use respare_rank_ipc::{
    CallArrival, LaunchRecord, MonotonicTime, MpiLaunch, RankMessage, SupervisorMessage,
};
use respare_types::Step;

use crate::agent_link::{AgentLink, fail_restore, fail_unsupported, require_success};
use crate::image::{Imager, STAGE_OUTPUT};
use crate::memory::FileCatalog;
use crate::tree::ProcessTree;
use crate::{confinement, mpi, thread_pointers, tree};

/// Between two polls the upper half lets MPI progress.
const POLL_TIMEOUT: Duration = Duration::from_micros(200);

static INTERFACE: OnceLock<&'static dyn LowerHalf> = OnceLock::new();

unsafe extern "C" {
    fn __cxa_finalize(object: usize);
}

struct Runtime {
    link: &'static AgentLink,
    imager: Mutex<Imager>,
    output: Mutex<OutputClient>,
    /// The latest result of `get_output_path`.
    output_path: Mutex<Vec<u8>>,
    main_thread_pointer: usize,
    generation_variables: Vec<CString>,
}

/// Does the task of the handshake, and returns to the upper half.
///
/// # Safety
/// `handshake_address` is that of the [`Handshake`] for which the calling thread waits.
pub unsafe fn start_runtime(handshake_address: usize) -> ! {
    // SAFETY: the upper half does not run until its context is resumed.
    let handshake = unsafe { &mut *(handshake_address as *mut Handshake<'_>) };
    require_libc(confinement::confine_libc());
    respare_kernel_state::show_kernel_file_ids();
    let catalog = FileCatalog::new(handshake.preload_list.to_bytes(), handshake.started_at);
    match handshake.task {
        Task::HostRank { inherited_child_ids, links } => {
            respare_kernel_state::set_inherited_children(inherited_child_ids);
            let runtime = Box::leak(Box::new(join_agent(handshake, catalog, links)));
            handshake.lower_half = Some(INTERFACE.get_or_init(|| runtime));
        }
        Task::SaveMember { link, resume, watched_paths, blocked_signals } => {
            tree::save_member(link, catalog, resume, watched_paths, blocked_signals)
        }
        Task::RestoreMember { link, release_thread } => {
            release_thread();
            let variables = list_generation_variables(handshake.preload_list);
            // SAFETY: the upper half has ended its other threads, and has given up `link`.
            unsafe { tree::restore_member(link, &catalog, variables) }
        }
    }
    // SAFETY: the upper half restores its thread pointer, and this stack stays mapped.
    unsafe { resume_context(handshake.context, 0) }
}

fn join_agent(handshake: &Handshake<'_>, catalog: FileCatalog, links: &[RawFd]) -> Runtime {
    grow_descriptor_table();
    require_libc(thread_pointers::start_provider());
    // The audit changes some of them.
    let variables = list_variables();
    let audit = require_audit(ProcessAudit::start(handshake.started_at));
    // SAFETY: the upper half has given up the descriptors.
    let claim_link =
        |&link| unsafe { UnixStream::from_raw_fd(respare_kernel_state::claim_number(link)) };
    let links = links.iter().map(claim_link).collect();
    let ((link, resume, settings), output) = require_audit(audit.run_mpi_initialization(|| {
        (AgentLink::join(), require_success(STAGE_OUTPUT, OutputClient::connect()))
    }));
    require_success(STAGE_OUTPUT, output.announce_images());
    let mut tree = ProcessTree::new(settings, links);
    let mut launch = LaunchRecord::default();
    if resume.is_none() {
        *launch.tree = tree.describe_launch(&variables);
    }
    let link = Box::leak(Box::new(link));
    let (buffers, placement) = Default::default();
    Runtime {
        link,
        imager: Mutex::new(Imager {
            link,
            audit,
            catalog,
            buffers,
            predictor: Default::default(),
            placement,
            launch,
            tree,
            mpi: None,
            mpi_inputs: Default::default(),
        }),
        output: Mutex::new(output),
        output_path: Mutex::default(),
        main_thread_pointer: thread_pointer::get(),
        generation_variables: list_generation_variables(handshake.preload_list),
    }
}

fn require_libc(result: std::io::Result<()>) {
    result
        .unwrap_or_else(|error| fail_unsupported(&format!("cannot start a second libc: {error}")));
}

fn require_audit<T>(result: Result<T, respare_kernel_state::Error>) -> T {
    result.unwrap_or_else(|error| fail_unsupported(&error.to_string()))
}

pub(crate) fn list_variables() -> Vec<CString> {
    let variables = std::env::vars_os();
    variables
        .flat_map(|(name, value)| CString::new([name.as_bytes(), value.as_bytes()].join(&b'=')))
        .collect()
}

fn list_generation_variables(preload_list: &CStr) -> Vec<CString> {
    let mut variables = list_variables();
    variables.retain(|variable| variable.as_bytes().starts_with(b"RESPARE_"));
    variables.extend(CString::new([b"LD_PRELOAD=", preload_list.to_bytes()].concat()));
    variables
}

fn lock_state<T>(state: &Mutex<T>) -> MutexGuard<'_, T> {
    state.lock().expect("a panic aborts the process")
}

impl Runtime {
    fn announce_launch(&self) {
        self.link.send(&RankMessage::Launched(lock_state(&self.imager).launch.clone()));
    }
}

impl LowerHalf for Runtime {
    fn get_main_thread_pointer(&self) -> usize {
        self.main_thread_pointer
    }

    fn create_thread_pointer(&self) -> usize {
        thread_pointers::create_thread_pointer()
    }

    fn find_symbol(&self, name: &CStr) -> usize {
        mpi::find_symbol(name)
    }

    fn report_unmapping(&self, range: Range<usize>) {
        mpi::report_unmapping(range);
    }

    fn initialize_mpi(&self, launch: &MpiLaunch) -> c_int {
        lock_state(&self.imager).initialize_mpi(launch, &lock_state(&self.output))
    }

    unsafe fn restore_image(&self) -> ! {
        // SAFETY: the caller has ended the upper half. The address is `SuspendedProcess::resume`.
        unsafe {
            let (address, id_changes, launch_cpus, moved_code) =
                lock_state(&self.imager).restore_image(&mut lock_state(&self.output));
            let restoration = Restoration {
                lower_half: INTERFACE.get(),
                link: None,
                generation_variables: self.generation_variables.clone(),
                launch_cpus,
                id_changes,
                moved_code,
                fail: fail_restore,
            };
            std::mem::transmute::<usize, ResumeFunction>(address)(Box::leak(restoration.into()))
        }
    }

    fn fail_restore(&self, cause: &str) -> ! {
        fail_restore(cause)
    }

    fn announce_computing(&self) {
        self.announce_launch();
        self.link.send(&RankMessage::Computing);
    }

    fn enter_step(&self, step: u64, is_checkpoint_call: bool) {
        let mut output = lock_state(&self.output);
        let result = if is_checkpoint_call {
            output.enter_step(step)
        } else {
            output.enter_collective(step)
        };
        require_success(STAGE_OUTPUT, result);
    }

    fn announce_arrival(&self, call: u64, step: u64, arrived_at: MonotonicTime) {
        if call == 0 {
            self.announce_launch();
        }
        self.link.send(&RankMessage::ArrivedAtLimit(CallArrival {
            call,
            step: Step(step),
            arrived_at,
            uses_restart_files: false,
            size: Default::default(),
            message_counts: Vec::new(),
        }));
    }

    fn poll_instruction(&self) -> Option<Instruction> {
        match self.link.receive_within(POLL_TIMEOUT)?.0 {
            SupervisorMessage::Continue { .. } => Some(Instruction::Continue),
            SupervisorMessage::PrepareCut => Some(Instruction::PrepareCut),
            message => unreachable!("{message:?} is no answer in a checkpoint call"),
        }
    }

    fn save_image(&self, process: SuspendedProcess) {
        lock_state(&self.imager).save_image(&mut lock_state(&self.output), process);
    }

    fn report_input(&self, path: &CStr) -> Option<bool> {
        let path = Path::new(OsStr::from_bytes(path.to_bytes()));
        let files = lock_state(&self.imager).audit.describe_input(path).ok()?;
        let is_input = !files.is_empty();
        self.link.send(&RankMessage::FilesReferenced(files));
        Some(is_input)
    }

    fn skip_image(&self) {
        lock_state(&self.imager).skip_image();
    }

    fn refuse_cut(&self, obstacle: &str, is_transient: bool) {
        self.link.send(&RankMessage::CutRefused { obstacle: obstacle.into(), is_transient });
    }

    fn get_output_path(&self, request: &OutputPathRequest<'_>) -> Result<&[u8], (i32, &[u8])> {
        let mode =
            [OutputMode::Create, OutputMode::Append, OutputMode::Update][request.mode as usize];
        let result =
            lock_state(&self.output).get_output_path(request.name, mode, request.is_shared);
        let mut text = lock_state(&self.output_path);
        let error_number = match result {
            Ok(path) => {
                *text = path.into_os_string().into_vec();
                None
            }
            Err(error) => {
                *text = error.to_string().into_bytes();
                let is_misuse = error.kind() == std::io::ErrorKind::InvalidInput;
                Some(if is_misuse { libc::EINVAL } else { libc::EIO })
            }
        };
        // SAFETY: the bytes stay until the next call, as the caller knows.
        let text = unsafe { &*std::ptr::from_ref(&text[..]) };
        error_number.map_or(Ok(text), |number| Err((number, text)))
    }

    fn prepare_mpi_finalization(&self) {
        let library = lock_state(&self.imager).mpi;
        library.inspect(|library| library.communicator.free());
        // An error means that the generation has ended, which `MPI_Finalize` finds out too.
        let _ = library.as_ref().map(crate::finalization::stop_progress_together);
    }

    fn finish_mpi(&self) {
        lock_state(&self.imager).mpi = None;
    }

    fn announce_finalization(&self) {
        self.link.send(&RankMessage::Finalizing);
    }

    fn run_exit_handlers(&self) {
        // SAFETY: the process is exiting, and makes no more calls into MPI.
        unsafe {
            __cxa_finalize(0);
            libc::fflush(std::ptr::null_mut());
        }
    }
}
