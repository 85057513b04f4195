//! Starts the process that saves and restores the members of a rank with regions.
//!
//! It is an orphan, so the program never sees it as a child.

use std::ffi::{CString, c_char, c_int, c_void};
use std::io;
use std::os::fd::{AsRawFd, OwnedFd, RawFd};
use std::os::unix::net::UnixStream;

use respare_image_abi::signal_action::replace_signal_mask;
use respare_image_abi::system_call::{get_process_id, invoke};
use respare_image_abi::variables::find_value;
use respare_rank_ipc::environment::LOWER_HALF;
use respare_rank_ipc::process_tree::TreeLaunch;
use respare_rank_ipc::process_tree::regions::{MANAGER_ARGUMENT, mark_program_process};
use respare_rank_ipc::{AgentAddress, Greeting};
use rustix::net::RecvFlags;

use crate::environment::{apply_changes, is_agent_library, split_preload_list};
use crate::tree_launch::{
    add_creator, clone_process, exit_process, list_pointers, pass_descriptor, wait_for_exit,
};

const STACK_BYTES: usize = 64 << 10;
/// The manager ends only with its rank. The filter that guards staging needs `SIGSYS`.
const BLOCKED_SIGNALS: u64 = !(1 << (libc::SIGSYS - 1));

/// The arguments of the manager's `execve`, and the descriptors that it inherits.
struct ManagerCommand {
    strings: [Vec<CString>; 2],
    pointers: [Vec<*const c_char>; 2],
    numbers: Vec<RawFd>,
}

impl ManagerCommand {
    fn new(rank_id: i32, numbers: Vec<RawFd>, variables: &[CString]) -> io::Result<Self> {
        let path = find_value(variables, LOWER_HALF.as_bytes()).ok_or(io::ErrorKind::NotFound)?;
        let mut arguments = vec![path.into(), CString::new(MANAGER_ARGUMENT)?];
        for number in [&rank_id].into_iter().chain(&numbers) {
            arguments.push(CString::new(number.to_string())?);
        }
        // Of the preloaded libraries, it needs only the agent's others.
        let (own_path, _) = crate::loader::find_object(Self::new as *const () as usize)?;
        let paths = split_preload_list(find_value(variables, b"LD_PRELOAD").unwrap_or_default());
        let paths = paths.filter(|path| is_agent_library(path) && *path != own_path.to_bytes());
        let list = CString::new(Vec::from_iter(paths).join(&b' '))?;
        let mut variables = variables.into();
        apply_changes(
            &mut variables,
            &[(c"LD_PRELOAD".into(), Some(list)), (c"LD_AUDIT".into(), None)],
        );
        let strings = [arguments, variables];
        Ok(Self { pointers: strings.each_ref().map(|it| list_pointers(it)), strings, numbers })
    }

    /// Makes only system calls, since the caller can share the memory of the program.
    fn execute(&self) -> ! {
        let [arguments, variables] = self.pointers.each_ref().map(|it| it.as_ptr() as usize);
        // SAFETY: the descriptor table is the caller's own, and both arrays end with a null pointer.
        unsafe {
            for &number in &self.numbers {
                invoke(libc::SYS_fcntl, [number as usize, libc::F_SETFD as usize, 0]);
            }
            invoke(libc::SYS_execve, [self.strings[0][0].as_ptr() as usize, arguments, variables]);
        }
        exit_process(1)
    }
}

/// Returns the manager's socket and the file of `launch`, once the supervisor expects a manager.
fn register_manager(launch: &TreeLaunch) -> io::Result<[OwnedFd; 2]> {
    let address = AgentAddress::read_environment().map_err(io::Error::other)?;
    let address = address.ok_or(io::ErrorKind::NotFound)?;
    let socket = address.connect(&Greeting::ManageTree { identity: address.identity })?;
    match rustix::io::retry_on_intr(|| rustix::net::recv(&socket, &mut [0], RecvFlags::PEEK))? {
        (0, _) => Err(io::ErrorKind::ConnectionRefused.into()),
        _ => Ok([socket.into(), launch.create_file()?]),
    }
}

/// Runs when the process becomes a rank with regions. Without a manager, a restore repeats the wrapper.
pub(crate) fn start_first_manager() {
    if let Some(launch @ TreeLaunch { program: Some(program), .. }) =
        crate::program_start::find_first_start()
        && let Ok(descriptors) = register_manager(launch)
        && let numbers = descriptors.iter().map(AsRawFd::as_raw_fd).collect()
        && let Ok(command) = ManagerCommand::new(get_process_id(), numbers, &program.variables)
    {
        spawn_orphan(&command);
    }
}

/// Does not fork, since MPI or a GPU can have registered the memory. The middle process sends no signal.
fn spawn_orphan(command: &ManagerCommand) {
    const FLAGS: c_int = libc::CLONE_VM | libc::CLONE_VFORK;
    struct Spawn<'a> {
        command: &'a ManagerCommand,
        inner_stack_end: *mut c_void,
    }
    extern "C" fn run_manager(spawn: *mut c_void) -> c_int {
        // SAFETY: the thread that owns the value is suspended.
        unsafe { &*spawn.cast::<Spawn<'_>>() }.command.execute()
    }
    extern "C" fn run_middle_process(spawn: *mut c_void) -> c_int {
        // SAFETY: as above, and no other process uses that stack.
        unsafe {
            libc::clone(run_manager, (*spawn.cast::<Spawn<'_>>()).inner_stack_end, FLAGS, spawn)
        };
        0
    }
    let mut stacks = [(); 2].map(|()| vec![0_u128; STACK_BYTES / size_of::<u128>()]);
    let [stack_end, inner_stack_end] = stacks.each_mut().map(|it| it.as_mut_ptr_range().end.cast());
    let mut spawn = Spawn { command, inner_stack_end };
    let mask = replace_signal_mask(BLOCKED_SIGNALS);
    // SAFETY: this thread is suspended until the child has exited, so `spawn` and `stacks` outlive their use.
    let child_id =
        unsafe { libc::clone(run_middle_process, stack_end, FLAGS, (&raw mut spawn).cast()) };
    if child_id > 0 {
        let _ = wait_for_exit(child_id, libc::__WCLONE);
    }
    replace_signal_mask(mask);
}

/// Runs in the process that then executes the program. `links` lead to its ancestors.
pub(crate) fn start_restoring_manager(
    launch: &TreeLaunch,
    mut links: Vec<UnixStream>,
    variables: &[CString],
) -> io::Result<()> {
    let (rank_id, descriptors) = (get_process_id(), register_manager(launch)?);
    let child_id = clone_process(0)?;
    if child_id != 0 {
        return wait_for_exit(child_id, libc::__WCLONE).map(drop);
    }
    // The supervisor sees any failure as the end of the manager's connection.
    let run_manager = || {
        if clone_process(libc::SIGCHLD)? != 0 {
            return Ok(());
        }
        if launch.has_members {
            links = add_creator(links, variables)?;
        }
        mark_program_process()?;
        replace_signal_mask(BLOCKED_SIGNALS);
        let descriptors = descriptors.into_iter().chain(links.into_iter().map(Into::into));
        let numbers = descriptors.map(pass_descriptor).collect::<io::Result<_>>()?;
        ManagerCommand::new(rank_id, numbers, variables)?.execute()
    };
    let result: io::Result<()> = run_manager();
    exit_process(result.is_err().into())
}
