//! Gives the application's `stdout` the buffering that it has under `mpiexec`. That decides the order
//! of the lines in a file which stderr shares.

use std::ffi::{CStr, c_char, c_int, c_void};
use std::io;
use std::mem::MaybeUninit;
use std::ptr::null_mut;

use respare_image_abi::patch_function_entries;
use respare_image_abi::system_call::invoke;
use respare_output_client::symbols::find_function;
use respare_rank_ipc::environment::{PMI_SERVER, STDOUT_INODE};

unsafe extern "C" {
    static mut stdout: *mut libc::FILE;
    /// Returns 0 before the stream's first use, and 1 for an unbuffered stream.
    fn __fbufsize(stream: *mut libc::FILE) -> usize;
}

/// glibc takes a character device with this major number for a terminal, without asking the kernel.
const PSEUDOTERMINAL_MAJOR: u32 = 136;
const PSEUDOTERMINAL_BLOCK_BYTES: i64 = 1024;

/// Replaces `_IO_file_stat`, from which glibc chooses the buffering of a stream at its first use.
unsafe extern "C" fn get_stream_status(stream: *mut libc::FILE, status: *mut libc::stat) -> c_int {
    // SAFETY: glibc passes valid arguments, and `errno` is the thread's own.
    unsafe {
        let result = invoke(libc::SYS_fstat, [libc::fileno(stream) as usize, status as usize]);
        if result < 0 {
            *libc::__errno_location() = -result as c_int;
            return -1;
        }
        if stream == stdout && (*status).st_mode & libc::S_IFMT == libc::S_IFIFO {
            (*status).st_mode = libc::S_IFCHR;
            (*status).st_rdev = libc::makedev(PSEUDOTERMINAL_MAJOR, 0);
            (*status).st_blksize = PSEUDOTERMINAL_BLOCK_BYTES;
        }
    }
    0
}

/// Returns whether the program or a wrapper script has replaced the agent's pipe.
fn is_stdout_redirected() -> bool {
    let mut status = MaybeUninit::<libc::stat>::zeroed();
    // SAFETY: zeros are a valid `stat`, and the kernel writes one.
    let inode = unsafe {
        invoke(libc::SYS_fstat, [libc::STDOUT_FILENO as usize, status.as_mut_ptr() as usize]);
        status.assume_init().st_ino
    };
    let pipe_inode = crate::environment::find_initial_value(STDOUT_INODE);
    pipe_inode.and_then(|text| text.to_str().ok()?.parse().ok()) != Some(inode)
}

/// Python has chosen the buffering of its stdout at its start. Only a thread that holds the GIL changes it, as that of
/// mpi4py does.
fn buffer_python_lines() -> Option<()> {
    // The program can have closed, detached or replaced the stream, and an exception would reach its `sys.excepthook`.
    const STATEMENT: &CStr =
        c"try: __import__('sys').__stdout__.reconfigure(line_buffering=True)\n\
        except Exception: pass\n";
    // SAFETY: these are the signatures of Python's functions.
    unsafe {
        let is_true = |name| Some(find_function::<extern "C" fn() -> c_int>(name)?() != 0);
        (is_true(c"Py_IsInitialized")? && is_true(c"PyGILState_Check")?).then_some(())?;
        let run_statement =
            find_function::<extern "C" fn(*const c_char) -> c_int>(c"PyRun_SimpleString")?;
        (run_statement(STATEMENT.as_ptr()) == 0).then_some(())
    }
}

/// It does not use `dlopen`, which would run the constructor of that library early.
fn has_mpich_library() -> bool {
    unsafe extern "C" fn is_mpich(
        object: *mut libc::dl_phdr_info,
        _: usize,
        _: *mut c_void,
    ) -> c_int {
        const PREFIXES: [&[u8]; 3] = [b"libmpich.so", b"libmpi.so.12", b"libmpi.so.0"];
        // SAFETY: the loader passes a valid record.
        let path = unsafe { CStr::from_ptr((*object).dlpi_name) }.to_bytes();
        let name = path.rsplit(|&byte| byte == b'/').next().unwrap_or_default();
        PREFIXES.iter().any(|prefix| name.starts_with(prefix)).into()
    }
    // SAFETY: the callback uses no data.
    unsafe { libc::dl_iterate_phdr(Some(is_mpich), null_mut()) != 0 }
}

/// Returns the value that the `mpiexec` of the MPICH family gives the unset variable `name`. The agent cannot
/// set it, since a wrapper script hides the library, and Open MPI's `mpiexec` leaves gfortran's units buffered.
/// So does `srun`, for whose tasks the ranks of a Slurm job stand.
pub(crate) fn find_hydra_default(name: &CStr) -> Option<&'static CStr> {
    let is_set = name == c"GFORTRAN_UNBUFFERED_PRECONNECTED"
        && std::env::var_os(PMI_SERVER).is_some()
        && std::env::var_os("SLURM_JOB_ID").is_none()
        && has_mpich_library();
    is_set.then_some(c"y")
}

/// Call it in `MPI_Init` of `mpi_library`, which the application has loaded.
pub(crate) fn imitate_mpiexec(mpi_library: &CStr) -> io::Result<()> {
    // SAFETY: the names are strings, glibc allows a change of the mode at any time, and the
    // replacement has the signature of its function.
    unsafe {
        let find_symbol = |library: &CStr, name: &CStr| {
            let handle = libc::dlopen(library.as_ptr(), libc::RTLD_LAZY | libc::RTLD_NOLOAD);
            let address = libc::dlsym(handle, name.as_ptr()) as usize;
            libc::dlerror();
            (address != 0).then_some(address)
        };
        let set_mode = |mode| {
            libc::fflush(stdout);
            libc::setvbuf(stdout, null_mut(), mode, 0);
        };
        if find_symbol(mpi_library, c"ompi_mpi_comm_world").is_none() {
            // The `MPI_Init` of the MPICH family does this, but to the libc of the lower half.
            set_mode(libc::_IONBF);
            return Ok(());
        }
        // Open MPI gives each rank a terminal, where the agent gives it a pipe.
        if is_stdout_redirected() {
            return Ok(());
        }
        buffer_python_lines();
        match __fbufsize(stdout) {
            0 => {
                let entry = find_symbol(c"libc.so.6", c"_IO_file_stat")
                    .ok_or_else(|| io::Error::other("its libc lacks _IO_file_stat"))?;
                patch_function_entries(&[(entry, get_stream_status as *const () as usize)])?;
            }
            1 => {}
            _ => set_mode(libc::_IOLBF),
        }
    }
    Ok(())
}
