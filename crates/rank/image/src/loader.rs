//! Starts the lower half's program under a second copy of the application's dynamic loader.

use std::arch::asm;
use std::ffi::{CStr, CString, OsStr};
use std::fs::File;
use std::io;
use std::mem::MaybeUninit;
use std::os::fd::AsRawFd;
use std::os::unix::ffi::OsStrExt;
use std::sync::OnceLock;

use libc::{Elf64_Ehdr, Elf64_Phdr, PROT_READ, PROT_WRITE};
use respare_image_abi::context::call_with_context;
use respare_image_abi::system_call::{check_result, invoke, map_unused_range};
use respare_image_abi::{
    Handshake, IMAGE_STACK, LOADER_ADDRESS, LowerHalf, PAGE_BYTES, START_STACK, Task,
    thread_pointer,
};
use respare_rank_ipc::environment::LOWER_HALF;

use crate::environment::{find_start_value, is_agent_library, split_preload_list, split_variable};
use crate::loader_mappings::redirect_mappings;

const PRELOAD_VARIABLE: &str = "LD_PRELOAD";
/// The entries of the auxiliary vector that describe the host and the user.
const COPIED_ENTRY_TYPES: std::ops::RangeInclusive<u64> = 6..=63;

/// The results of the upper half's loader, which a signal handler cannot call.
struct LoadedObjects {
    loader_path: &'static CStr,
    loader_header: &'static Elf64_Ehdr,
    own_path: &'static CStr,
}

static LOADED_OBJECTS: OnceLock<LoadedObjects> = OnceLock::new();

/// Call it before [`PreparedLowerHalf::prepare`].
pub(crate) fn find_loaded_objects() -> io::Result<()> {
    // SAFETY: the symbol is defined by the loader, whose file starts with its ELF header.
    let (loader_path, loader_header) = unsafe {
        let symbol = libc::dlsym(libc::RTLD_DEFAULT, c"__tls_get_addr".as_ptr());
        let (path, base) = find_object(symbol as usize)?;
        (path, &*(base as *const Elf64_Ehdr))
    };
    let own_path = find_object(find_loaded_objects as *const () as usize)?.0;
    LOADED_OBJECTS.get_or_init(|| LoadedObjects { loader_path, loader_header, own_path });
    Ok(())
}

/// A mapped loader and its initial stack.
pub(crate) struct PreparedLowerHalf<'a> {
    entry: usize,
    stack_pointer: usize,
    handshake: Box<Handshake<'a>>,
}

impl<'a> PreparedLowerHalf<'a> {
    /// Does all that needs the upper half's libc. The lower half gets `variables`.
    pub fn prepare(task: Task<'a>, variables: Vec<CString>) -> io::Result<Self> {
        let &LoadedObjects { loader_path, loader_header: header, own_path } =
            LOADED_OBJECTS.get().ok_or_else(|| io::Error::other("its loader is unknown"))?;
        let read_variable = |name| {
            find_start_value(name).ok_or_else(|| io::Error::other(format!("{name} is not set")))
        };
        let preload_list = read_variable(PRELOAD_VARIABLE)?;
        let handshake = Box::new(Handshake {
            context: Default::default(),
            lower_half: None,
            task,
            started_at: crate::process::get_start_time(),
            preload_list,
        });
        for stack in [START_STACK, IMAGE_STACK] {
            map_unused_range(stack.start, stack.len(), PROT_READ | PROT_WRITE)?;
            // SAFETY: the advice changes no content. It saves a huge page for each stack.
            unsafe {
                libc::syscall(libc::SYS_madvise, stack.start, stack.len(), libc::MADV_NOHUGEPAGE)
            };
        }
        map_loader(loader_path, header)?;
        let address = CString::new((&raw const *handshake as usize).to_string())?;
        let arguments = [loader_path, read_variable(LOWER_HALF)?, &address];
        let variables = replace_preload_list(variables, preload_list, own_path)?;
        let stack_pointer = write_stack(&arguments, &variables, header)?;
        Ok(Self { entry: LOADER_ADDRESS + header.e_entry as usize, stack_pointer, handshake })
    }

    /// Runs the lower half's program until a rank has joined the agent, or a member's cut has ended.
    ///
    /// # Safety
    /// Call it once, with all signals blocked.
    pub unsafe fn start(&mut self) -> Option<&'static &'static dyn LowerHalf> {
        let (upper_pointer, handshake) = (thread_pointer::get(), &raw mut *self.handshake);
        // SAFETY: the loader gets the stack and the registers that the kernel would give it, and
        // the program resumes the context.
        unsafe {
            call_with_context(None, |context| {
                (*handshake).context = context;
                asm!(
                    "mov rsp, rdi", "xor edx, edx", "xor ebp, ebp", "jmp rsi",
                    in("rdi") self.stack_pointer, in("rsi") self.entry, options(noreturn),
                )
            });
            thread_pointer::set(upper_pointer);
            (*handshake).lower_half
        }
    }
}

/// Returns the path and the base address of the loaded object that contains `address`.
pub(crate) fn find_object(address: usize) -> io::Result<(&'static CStr, usize)> {
    let mut information = MaybeUninit::<libc::Dl_info>::uninit();
    // SAFETY: `dladdr` fills `information` if it succeeds, and the callers' objects stay loaded.
    unsafe {
        if libc::dladdr(address as _, information.as_mut_ptr()) == 0 {
            return Err(io::Error::other(format!("no library contains address {address:#x}")));
        }
        let information = information.assume_init();
        Ok((CStr::from_ptr(information.dli_fname), information.dli_fbase as usize))
    }
}

/// Returns `variables` with only the agent's other preloaded libraries. One of the user's, such
/// as an allocator or a profiler, belongs to the application.
fn replace_preload_list(
    mut variables: Vec<CString>,
    preload_list: &CStr,
    own_path: &CStr,
) -> io::Result<Vec<CString>> {
    // `own_path` is that of the generation in which the process started.
    let first_list = crate::environment::find_initial_value(PRELOAD_VARIABLE).unwrap_or_default();
    let [first_paths, paths] = [first_list, preload_list]
        .map(|list| split_preload_list(list).filter(|path| is_agent_library(path)));
    let pairs = first_paths.zip(paths).filter(|(first_path, _)| *first_path != own_path.to_bytes());
    let list = pairs.map(|(_, path)| path).collect::<Vec<_>>().join(&b' ');
    variables.retain(|variable| !matches!(split_variable(variable).0, b"LD_PRELOAD" | b"LD_AUDIT"));
    variables.push(CString::new([PRELOAD_VARIABLE.as_bytes(), b"=", &list].concat())?);
    Ok(variables)
}

fn map_loader(path: &CStr, header: &Elf64_Ehdr) -> io::Result<()> {
    let file = File::open(OsStr::from_bytes(path.to_bytes()))?;
    let table = (&raw const *header as usize + header.e_phoff as usize) as *const Elf64_Phdr;
    // SAFETY: the first segment of a loaded object contains its program headers.
    let segments = unsafe { std::slice::from_raw_parts(table, header.e_phnum.into()) };
    for segment in segments.iter().filter(|segment| segment.p_type == libc::PT_LOAD) {
        let address = LOADER_ADDRESS + segment.p_vaddr as usize;
        let start = address / PAGE_BYTES * PAGE_BYTES;
        let file_end = address + segment.p_filesz as usize;
        let protection = PROT_READ
            | if segment.p_flags & libc::PF_W != 0 { PROT_WRITE } else { 0 }
            | if segment.p_flags & libc::PF_X != 0 { libc::PROT_EXEC } else { 0 };
        map_unused_range(start, address + segment.p_memsz as usize - start, protection)?;
        let flags = (libc::MAP_PRIVATE | libc::MAP_FIXED) as usize;
        let (descriptor, offset) =
            (file.as_raw_fd(), segment.p_offset as usize - (address - start));
        let arguments =
            [start, file_end - start, protection as usize, flags, descriptor as usize, offset];
        // SAFETY: the range was mapped above. A segment with zero-filled bytes is writable.
        unsafe {
            check_result(invoke(libc::SYS_mmap, arguments))?;
            if segment.p_memsz > segment.p_filesz {
                let length = file_end.next_multiple_of(PAGE_BYTES) - file_end;
                (file_end as *mut u8).write_bytes(0, length);
            }
        }
        if segment.p_flags & libc::PF_X != 0 {
            redirect_mappings(std::ptr::slice_from_raw_parts(address as _, file_end - address))?;
        }
    }
    Ok(())
}

/// Writes the stack of a new process that runs the loader as a program. Returns its pointer.
fn write_stack(
    arguments: &[&CStr],
    variables: &[CString],
    header: &Elf64_Ehdr,
) -> io::Result<usize> {
    let string_bytes: usize = variables.iter().map(|variable| variable.count_bytes() + 9).sum();
    if string_bytes > START_STACK.len() / 2 {
        return Err(io::Error::other(format!("the environment has {string_bytes} bytes")));
    }
    // glibc 2.36 reads its tunables up to two consecutive zero bytes.
    let mut top = START_STACK.end - 16;
    let mut push_bytes = |bytes: &[u8]| {
        top -= bytes.len();
        // SAFETY: the stack is mapped, unused and large enough.
        unsafe { (top as *mut u8).copy_from(bytes.as_ptr(), bytes.len()) };
        top
    };
    let mut words = vec![arguments.len()];
    words.extend(arguments.iter().map(|argument| push_bytes(argument.to_bytes_with_nul())));
    words.push(0);
    words.extend(variables.iter().map(|variable| push_bytes(variable.to_bytes_with_nul())));
    words.push(0);
    words.extend([libc::AT_PHDR as usize, LOADER_ADDRESS + header.e_phoff as usize]);
    words.extend([libc::AT_PHNUM as usize, header.e_phnum.into()]);
    let vector = std::fs::read("/proc/self/auxv")?;
    for entry in vector.as_chunks::<8>().0.as_chunks::<2>().0 {
        let [kind, value] = entry.map(u64::from_ne_bytes);
        let value = match kind {
            libc::AT_ENTRY => LOADER_ADDRESS + header.e_entry as usize,
            libc::AT_BASE => 0,
            libc::AT_EXECFN => words[1],
            libc::AT_PLATFORM => push_bytes(c"x86_64".to_bytes_with_nul()),
            _ if COPIED_ENTRY_TYPES.contains(&kind) => value as usize,
            _ => continue,
        };
        words.extend([kind as usize, value]);
    }
    words.extend([0, 0]);
    let stack_pointer = (top - size_of_val(&words[..])) / 16 * 16;
    // SAFETY: as above.
    unsafe { (stack_pointer as *mut usize).copy_from(words.as_ptr(), words.len()) };
    Ok(stack_pointer)
}
