//! Records what a program that links the rank library has inherited, and executes it with the same again.

use std::convert::Infallible;
use std::ffi::{CStr, CString, c_int, c_void};
use std::fs::File;
use std::io::{self, Seek, SeekFrom};
use std::os::fd::{AsRawFd, BorrowedFd, FromRawFd, OwnedFd, RawFd};
use std::os::unix::ffi::OsStringExt;
use std::sync::OnceLock;

use respare_image_abi::CpuSet;
use respare_image_abi::host_variables::find_current_value;
use respare_image_abi::signal_action::{SIGNALS, SignalAction, replace_signal_mask};
use respare_image_abi::system_call::{check_result, get_process_id, invoke, read_limit};
use respare_image_abi::variables::{find_value, update_derived_value};
use respare_output_client::stdin::{get_position, is_job_stdin};
use respare_rank_ipc::environment::{
    LOWER_HALF, MOVES_VDSO, PROCESS_IDS, RESTORE_ROLE, STDERR_INODE, STDOUT_INODE,
};
use respare_rank_ipc::process_tree::TreeLaunch;
use respare_rank_ipc::process_tree::regions::{
    InheritedFile, ProgramStart, is_program_process, mark_program_process,
};
use rustix::fs::{FileType, Mode, OFlags};
use rustix::io::FdFlags;

use crate::environment::{apply_changes, merge_preload_lists};
use crate::scheduling::{SchedulingState, set_launch_cpus};
use crate::tree_launch::list_pointers;

/// The number of resources that Linux limits.
const RESOURCE_COUNT: u32 = 16;
/// That of `/dev/null`, `/dev/zero` and `/dev/urandom`.
const MEMORY_DEVICE_MAJOR: u32 = 1;

/// The id of the process that has recorded its start, and that record.
static FIRST_START: OnceLock<(i32, TreeLaunch)> = OnceLock::new();
/// How many objects the loader had loaded when it ran the runtime's constructor.
static INITIAL_OBJECT_COUNT: OnceLock<u64> = OnceLock::new();
static mut EXEC_CPUS: CpuSet = CpuSet::EMPTY;

// The constructor of an OpenMP library can bind the main thread before any other constructor runs. The loader calls
// the resolver of an indirect function earlier, while it relocates.
std::arch::global_asm!(
    ".globl respare_read_exec_cpus",
    ".hidden respare_read_exec_cpus",
    ".type respare_read_exec_cpus, @gnu_indirect_function",
    "respare_read_exec_cpus:",
    "mov eax, {number}",
    "xor edi, edi",
    "mov esi, {size}",
    "lea rdx, [rip + {cpus}]",
    "syscall",
    "lea rax, [rip + 2f]",
    "2: ret",
    number = const libc::SYS_sched_getaffinity,
    size = const size_of::<CpuSet>(),
    cpus = sym EXEC_CPUS,
);

unsafe extern "C" {
    /// Does nothing. Its resolver sets [`EXEC_CPUS`].
    safe fn respare_read_exec_cpus();
}

fn count_objects() -> u64 {
    unsafe extern "C" fn read_count(
        information: *mut libc::dl_phdr_info,
        _: usize,
        count: *mut c_void,
    ) -> c_int {
        // SAFETY: the loader passes a valid record, and the caller a `u64`.
        unsafe { *count.cast() = (*information).dlpi_adds };
        1
    }
    let mut count = 0_u64;
    // SAFETY: the callback writes only to `count`.
    unsafe { libc::dl_iterate_phdr(Some(read_count), (&raw mut count).cast()) };
    count
}

pub(crate) fn count_initial_objects() {
    INITIAL_OBJECT_COUNT.get_or_init(count_objects);
}

/// Runs in the constructor of the rank library. If `dlopen` has loaded that, the process has already changed
/// what it has inherited.
pub(crate) fn record_start() {
    if std::env::var_os(LOWER_HALF).is_none()
        || std::env::var_os(RESTORE_ROLE).is_some()
        || INITIAL_OBJECT_COUNT.get().is_some_and(|&count| count != count_objects())
        || is_program_process(0)
    {
        return;
    }
    let saved_errno = errno::errno();
    // Without a record, a restore repeats the wrapper.
    if let Ok(program) = mark_program_process().and_then(|()| describe_start()) {
        // The agent tags the processes of each generation with `RLIMIT_LOCKS`.
        let resources = (0..RESOURCE_COUNT).filter(|&resource| resource != libc::RLIMIT_LOCKS);
        let limits = resources.filter_map(|it| Some((it, read_limit(0, it).ok()?))).collect();
        let launch = TreeLaunch { program: Some(program.into()), limits, ..Default::default() };
        FIRST_START.get_or_init(|| (get_process_id(), launch));
    }
    errno::set_errno(saved_errno);
}

/// Returns the `program` and the `limits` of this process, unless it is a fork or a restore has executed it.
pub(crate) fn find_first_start() -> Option<&'static TreeLaunch> {
    FIRST_START.get().filter(|(id, _)| *id == get_process_id()).map(|(_, launch)| launch)
}

fn read_strings(path: &str) -> io::Result<Vec<CString>> {
    let bytes = std::fs::read(path)?;
    let strings = bytes.split_inclusive(|&byte| byte == 0);
    strings.map(|it| CString::from_vec_with_nul(it.into()).map_err(io::Error::other)).collect()
}

fn describe_start() -> io::Result<ProgramStart> {
    let umask = rustix::process::umask(Mode::empty());
    rustix::process::umask(umask);
    let blocked_signals = replace_signal_mask(u64::MAX);
    replace_signal_mask(blocked_signals);
    let ignored_signals = SIGNALS.filter(|&it| SignalAction::read(it).handler == libc::SIG_IGN);
    respare_read_exec_cpus();
    // SAFETY: the calls only query the process, and nothing writes `EXEC_CPUS` after the relocation.
    let (personality, huge_page_flag, cpus) = unsafe {
        (
            invoke(libc::SYS_personality, [u32::MAX as usize]),
            invoke(libc::SYS_prctl, [libc::PR_GET_THP_DISABLE as usize, 0, 0, 0, 0]),
            EXEC_CPUS,
        )
    };
    Ok(ProgramStart {
        executable: CString::new(std::env::current_exe()?.into_os_string().into_vec())?,
        arguments: read_strings("/proc/self/cmdline")?,
        variables: read_strings("/proc/self/environ")?,
        working_directory: CString::new(std::env::current_dir()?.into_os_string().into_vec())?,
        descriptors: list_inherited_files()?,
        umask: umask.as_raw_mode(),
        personality: personality as u32,
        are_huge_pages_disabled: huge_page_flag > 0,
        ignored_signals: ignored_signals.map(|signal| 1 << (signal - 1)).sum(),
        blocked_signals,
        cpus: cpus.iterate_cpus().collect(),
        scheduling: SchedulingState::capture().encode(),
        ..Default::default()
    })
}

fn borrow_descriptor(number: RawFd) -> BorrowedFd<'static> {
    // SAFETY: before `main`, no other thread closes a descriptor.
    unsafe { BorrowedFd::borrow_raw(number) }
}

/// Lists the descriptors that `exec` keeps.
pub(crate) fn list_inheritable_numbers() -> io::Result<Vec<RawFd>> {
    let entries = std::fs::read_dir("/proc/self/fd")?;
    let numbers = entries.filter_map(|entry| entry.ok()?.file_name().to_str()?.parse().ok());
    let is_kept = |&number: &RawFd| {
        rustix::io::fcntl_getfd(borrow_descriptor(number)) == Ok(FdFlags::empty())
    };
    Ok(numbers.filter(is_kept).collect())
}

fn list_inherited_files() -> io::Result<Vec<(RawFd, InheritedFile)>> {
    let numbers = list_inheritable_numbers()?.into_iter();
    numbers.map(|number| Ok((number, describe_descriptor(number)?))).collect()
}

fn describe_descriptor(number: RawFd) -> io::Result<InheritedFile> {
    let descriptor = borrow_descriptor(number);
    let path = rustix::fs::readlink(format!("/proc/self/fd/{number}"), Vec::new())?;
    // SAFETY: zeros are a valid value, and the call writes only to it. libc would show other inode numbers.
    let status = unsafe {
        let mut status: libc::stat = std::mem::zeroed();
        check_result(invoke(libc::SYS_fstat, [number as usize, &raw mut status as usize]))?;
        status
    };
    let access = rustix::fs::fcntl_getfl(descriptor)? & (OFlags::ACCMODE | OFlags::PATH);
    let is_pipe_of = |name| std::env::var(name).is_ok_and(|it| it == status.st_ino.to_string());
    let has_lock = || {
        let details = std::fs::read_to_string(format!("/proc/self/fdinfo/{number}"));
        details.map_or(true, |text| text.contains("lock:"))
    };
    let (flags, offset) = match FileType::from_raw_mode(status.st_mode) {
        FileType::CharacterDevice if libc::major(status.st_rdev) == MEMORY_DEVICE_MAJOR => {
            (access, 0)
        }
        _ if is_job_stdin(descriptor) && get_position(descriptor)? == 0 => {
            return Ok(InheritedFile::Stream(libc::STDIN_FILENO));
        }
        FileType::Fifo if is_pipe_of(STDOUT_INODE) => {
            return Ok(InheritedFile::Stream(libc::STDOUT_FILENO));
        }
        FileType::Fifo if is_pipe_of(STDERR_INODE) => {
            return Ok(InheritedFile::Stream(libc::STDERR_FILENO));
        }
        FileType::RegularFile if status.st_nlink > 0 && !has_lock() && access == OFlags::RDONLY => {
            (access, rustix::fs::tell(descriptor)?)
        }
        // The rank library sets `O_APPEND` too, and the reset gives the file its saved content.
        FileType::RegularFile if status.st_nlink > 0 && !has_lock() && access == OFlags::WRONLY => {
            (access | OFlags::APPEND | OFlags::CREATE, 0)
        }
        _ => return Ok(InheritedFile::Other { path, file_id: [status.st_dev, status.st_ino] }),
    };
    Ok(InheritedFile::File { path, flags: flags.bits() as i32, offset })
}

fn describe_failure(action: &str, path: &CStr) -> io::Error {
    io::Error::other(format!("cannot {action} {path:?}: {}", io::Error::last_os_error()))
}

fn open_inherited_file(file: &InheritedFile) -> io::Result<OwnedFd> {
    match file {
        InheritedFile::Stream(number) => borrow_descriptor(*number).try_clone_to_owned(),
        InheritedFile::File { path, flags, offset } => {
            // SAFETY: `path` is a string, and a successful call returns a new descriptor.
            let mut file =
                match unsafe { libc::open(path.as_ptr(), flags | libc::O_CLOEXEC, 0o666) } {
                    -1 => return Err(describe_failure("open", path)),
                    // SAFETY: as above.
                    number => unsafe { File::from_raw_fd(number) },
                };
            if *offset > 0 {
                file.seek(SeekFrom::Start(*offset))?;
            }
            Ok(file.into())
        }
        InheritedFile::Other { .. } => unreachable!("no image has such a descriptor"),
    }
}

fn restore_descriptors(descriptors: &[(RawFd, InheritedFile)]) -> io::Result<()> {
    let launch_numbers = list_inheritable_numbers()?;
    let end = descriptors.iter().map(|(number, _)| number + 1).max().unwrap_or(0).max(3);
    let mut sources = Vec::new();
    for (number, file) in descriptors {
        if *number > libc::STDERR_FILENO && launch_numbers.contains(number) {
            return Err(io::Error::other(format!("MPI has taken descriptor {number}")));
        }
        sources.push((*number, rustix::io::fcntl_dupfd_cloexec(open_inherited_file(file)?, end)?));
    }
    // SAFETY: the process is about to execute the program, and has no other use for these numbers.
    unsafe {
        (0..3).for_each(|number| _ = invoke(libc::SYS_close, [number]));
        for (number, source) in sources {
            check_result(invoke(libc::SYS_dup2, [source.as_raw_fd() as usize, number as usize]))?;
        }
    }
    Ok(())
}

/// Returns the first variables of `program`, with those of this generation and this host.
fn update_variables(
    program: &ProgramStart,
    mut variables: Vec<CString>,
    changes: &[(CString, Option<CString>)],
) -> io::Result<Vec<CString>> {
    let lists = [&program.variables, &variables].map(|it| find_value(it, b"LD_PRELOAD"));
    if let [Some(first_list), Some(list)] = lists
        && let Some(variable) = merge_preload_lists(first_list, list)
    {
        apply_changes(&mut variables, &[(c"LD_PRELOAD".into(), None)]);
        variables.push(variable);
    }
    apply_changes(&mut variables, changes);
    for name in [RESTORE_ROLE, MOVES_VDSO, PROCESS_IDS] {
        apply_changes(&mut variables, &[(CString::new(name)?, None)]);
    }
    for variable in &program.host_variables {
        let value = find_value(&variables, variable.name.as_bytes());
        if let Some(value) = value.and_then(|it| find_current_value(variable, it.to_str().ok()?)) {
            let change = (CString::new(&*variable.name)?, Some(CString::new(value)?));
            apply_changes(&mut variables, &[change]);
        }
    }
    Ok(variables)
}

/// Replaces this process by `program`. `changes` are the wrapper's, for the `variables` of this generation.
pub(crate) fn execute_again(
    program: &ProgramStart,
    launch: &TreeLaunch,
    variables: Vec<CString>,
    changes: &[(CString, Option<CString>)],
) -> io::Result<Infallible> {
    mark_program_process()?;
    let mut arguments = program.arguments.clone();
    for argument in &mut arguments {
        update_derived_value(argument, &launch.source_variables, &variables);
    }
    let variables = update_variables(program, variables, changes)?;
    rustix::process::umask(Mode::from_raw_mode(program.umask));
    // SAFETY: the path is a string. libc leads to the files of the first initialization.
    if unsafe { libc::chdir(program.working_directory.as_ptr()) } != 0 {
        return Err(describe_failure("enter", &program.working_directory));
    }
    restore_descriptors(&program.descriptors)?;
    let convert_cpus = |cpus: &[usize]| cpus.iter().copied().collect();
    let scheduling = SchedulingState::decode(&program.scheduling, convert_cpus(&program.cpus));
    let (arguments_array, variables_array) = (list_pointers(&arguments), list_pointers(&variables));
    // SAFETY: no other thread uses the runtime, no action has a handler, and both arrays end with a null pointer.
    unsafe {
        set_launch_cpus([convert_cpus(&program.launch_cpus), EXEC_CPUS]);
        scheduling.ok_or(io::ErrorKind::InvalidData)?.restore();
        invoke(libc::SYS_personality, [program.personality as usize]);
        let flag = program.are_huge_pages_disabled.into();
        invoke(libc::SYS_prctl, [libc::PR_SET_THP_DISABLE as usize, flag, 0, 0, 0]);
        for signal in SIGNALS.filter(|it| program.ignored_signals >> (it - 1) & 1 == 1) {
            SignalAction { handler: libc::SIG_IGN, ..Default::default() }.install(signal);
        }
        replace_signal_mask(program.blocked_signals);
        libc::execve(
            program.executable.as_ptr(),
            arguments_array.as_ptr(),
            variables_array.as_ptr(),
        );
    }
    Err(describe_failure("execute", &program.executable))
}
