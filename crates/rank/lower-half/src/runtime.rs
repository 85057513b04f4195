//! The lower half's start, and its answers to the upper half's calls.

use std::ffi::{CStr, CString, c_int};
use std::ops::Range;
use std::os::unix::ffi::{OsStrExt, OsStringExt};
use std::sync::{Mutex, MutexGuard, OnceLock};
use std::time::Duration;

use respare_image_abi::context::resume_context;
use respare_image_abi::{
    CpuSet, Handshake, IdChanges, Instruction, LowerHalf, OutputPathRequest, SuspendedProcess,
    thread_pointer,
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
use crate::mpi::MpiLibrary;
use crate::{confinement, mpi, thread_pointers};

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
    initial_cpus: CpuSet,
    id_changes: OnceLock<IdChanges>,
    is_resuming: bool,
}

/// Joins the agent, and returns to the upper half.
///
/// # Safety
/// `handshake_address` is that of the [`Handshake`] for which the calling thread waits.
pub unsafe fn start_runtime(handshake_address: usize) -> ! {
    // SAFETY: the upper half does not run until its context is resumed.
    let handshake = unsafe { &mut *(handshake_address as *mut Handshake<'_>) };
    let result = confinement::confine_libc().and_then(|()| thread_pointers::start_provider());
    result
        .unwrap_or_else(|error| fail_unsupported(&format!("cannot start a second libc: {error}")));
    let generation_variables = list_generation_variables(handshake.preload_list);
    let mut audit = require_audit(ProcessAudit::start(handshake.started_at));
    let ((link, resume), output) = require_audit(audit.run_mpi_initialization(|| {
        (AgentLink::join(), require_success(STAGE_OUTPUT, OutputClient::connect()))
    }));
    require_success(STAGE_OUTPUT, output.announce_images());
    let temporary_paths = require_success(STAGE_OUTPUT, output.list_temporary_paths());
    let created_paths = require_success(STAGE_OUTPUT, output.list_created_paths());
    audit.record_script_paths(&temporary_paths, &created_paths, resume.is_some());
    respare_kernel_state::set_inherited_children(handshake.inherited_child_ids);
    // A digest that matches no process makes the restore wait for `MPI_Init`.
    let process_digest = if output.has_ambiguous_command() { 0 } else { handshake.process_digest };
    let link = Box::leak(Box::new(link));
    let imager = Imager {
        link,
        audit,
        catalog: FileCatalog::new(handshake.preload_list.to_bytes(), handshake.started_at),
        buffers: Default::default(),
        placement: Vec::new(),
        launch: LaunchRecord { process_digest, mpi: None },
        mpi: None,
    };
    let runtime = Box::leak(Box::new(Runtime {
        link,
        imager: Mutex::new(imager),
        output: Mutex::new(output),
        output_path: Mutex::default(),
        main_thread_pointer: thread_pointer::get(),
        generation_variables,
        initial_cpus: handshake.initial_cpus,
        id_changes: OnceLock::new(),
        is_resuming: resume.is_some(),
    }));
    handshake.lower_half = Some(INTERFACE.get_or_init(|| runtime));
    // SAFETY: the upper half restores its thread pointer, and this stack stays mapped.
    unsafe { resume_context(handshake.context, 0) }
}

fn require_audit<T>(result: Result<T, respare_kernel_state::Error>) -> T {
    result.unwrap_or_else(|error| fail_unsupported(&error.to_string()))
}

fn list_generation_variables(preload_list: &CStr) -> Vec<CString> {
    let variables =
        std::env::vars_os().filter(|(name, _)| name.as_bytes().starts_with(b"RESPARE_"));
    let variables = variables.map(|(name, value)| [name.as_bytes(), value.as_bytes()].join(&b'='));
    let preload = [b"LD_PRELOAD=", preload_list.to_bytes()].concat();
    variables.chain([preload]).flat_map(CString::new).collect()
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

    fn get_generation_variables(&self) -> &[CString] {
        &self.generation_variables
    }

    fn get_initial_cpus(&self) -> CpuSet {
        self.initial_cpus
    }

    fn get_id_changes(&self) -> &IdChanges {
        self.id_changes.get().expect("the process is restored")
    }

    fn is_resuming(&self) -> bool {
        self.is_resuming
    }

    fn find_symbol(&self, name: &CStr) -> usize {
        mpi::find_symbol(name)
    }

    fn report_unmapping(&self, range: Range<usize>) {
        mpi::report_unmapping(range);
    }

    fn initialize_mpi(&self, launch: &MpiLaunch) -> c_int {
        let mut imager = lock_state(&self.imager);
        mpi::apply_environment_changes(launch);
        let library = imager.audit.run_mpi_initialization(|| MpiLibrary::start(launch, self.link));
        let library = require_audit(library).unwrap_or_else(|cause| fail_unsupported(&cause));
        (imager.launch.mpi, imager.mpi) = (Some(launch.clone()), Some(library));
        library.thread_level
    }

    unsafe fn restore_image(&self) -> ! {
        type ResumeFunction = unsafe fn(&'static &'static dyn LowerHalf) -> !;
        // SAFETY: the caller has ended the upper half. The address is `SuspendedProcess::resume`.
        unsafe {
            let (address, id_changes) =
                lock_state(&self.imager).restore_image(&mut lock_state(&self.output));
            self.id_changes.get_or_init(|| id_changes);
            let resume = std::mem::transmute::<usize, ResumeFunction>(address);
            resume(INTERFACE.get().expect("the runtime has started"))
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
        let list_paths =
            || require_success(STAGE_OUTPUT, lock_state(&self.output).list_temporary_paths());
        require_audit(lock_state(&self.imager).audit.return_script_paths(list_paths));
        // SAFETY: the process is exiting, and makes no more calls into MPI.
        unsafe {
            __cxa_finalize(0);
            libc::fflush(std::ptr::null_mut());
        }
    }
}
