//! The dynamic loader sees no staged file. `dlopen` is therefore given the staged path, and the job
//! ends if the loader has searched past a staged dependency.

use core::ffi::{CStr, c_int};
use core::mem::MaybeUninit;
use core::ptr;
use core::sync::atomic::Ordering::{Relaxed, SeqCst};
use core::sync::atomic::{AtomicBool, AtomicU64};

use respare_interpose::{
    ByteString, Errno, LinkMap, PathBuffer, SavedErrno, StringTag, borrow_text, declare_next,
    export, get_variable, interpose,
};

use crate::agent::{CallKind, Message, forward_call};
use crate::buffers::allocate_path;
use crate::call_state::ActiveCall;
use crate::environment::has_agent;
use crate::programs::{is_agent_library, translate_path};
use crate::{Opaque, Result, Text, code_files, filter, kernel, writes};

type OpenFunction = unsafe extern "C" fn(Text, c_int) -> Opaque;

declare_next! {
    pub(crate) static NEXT_DLOPEN = fn dlopen(Text, c_int) -> Opaque;
}

/// glibc's `struct r_debug`.
#[repr(C)]
pub(crate) struct LoaderState {
    version: c_int,
    program: *const LinkMap,
    /// The empty function that the loader calls for debuggers.
    pub(crate) hook_address: usize,
    /// It is 0 unless the loader is changing its list.
    pub(crate) pending_change: c_int,
}

pub(crate) fn read_loader_state() -> LoaderState {
    unsafe extern "C" {
        static mut _r_debug: LoaderState;
    }
    // SAFETY: the loader defines it, and any bytes are valid.
    unsafe { (&raw const _r_debug).read_volatile() }
}

/// How the search for a library ends.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Finding {
    /// The loader finds the file that the program sees.
    Original,
    /// The job has written the candidate, whose path is in the message.
    Staged,
    /// The job has removed the candidate.
    Removed,
}

struct Search<'a> {
    name: &'a [u8],
    /// The path at which it has ended.
    candidate: &'a mut PathBuffer,
    message: &'a mut Message,
}

fn find_string(object: &LinkMap, tag: StringTag) -> Option<&CStr> {
    object.list_strings(tag).next()
}

impl Search<'_> {
    /// Makes `source` the candidate, with the directory of `object` for a leading `$ORIGIN`.
    fn expand_path(&mut self, source: &[u8], object: &LinkMap) -> Result<()> {
        let Some(rest) =
            source.strip_prefix(b"$ORIGIN").or_else(|| source.strip_prefix(b"${ORIGIN}"))
        else {
            return self.candidate.assign_parts(&[source]);
        };
        match object.get_name().to_bytes() {
            [] => _ = kernel::read_link(c"/proc/self/exe", self.candidate),
            name => self.candidate.assign_parts(&[name])?,
        }
        self.candidate.truncate(self.candidate.split_file_name().0.len().saturating_sub(1));
        self.candidate.append_text(rest)
    }

    fn inspect_candidate(&mut self) -> Option<Finding> {
        let is_present = kernel::read_path_status(self.candidate.as_c_str()).is_ok();
        match translate_path(self.message, self.candidate.as_c_str()) {
            Err(error) => (is_present && error == Errno(libc::ENOENT)).then_some(Finding::Removed),
            // A symbolic link also gives another path for a file that exists for neither.
            Ok(Some(file)) if is_present || kernel::read_path_status(file).is_ok() => {
                Some(Finding::Staged)
            }
            Ok(_) => is_present.then_some(Finding::Original),
        }
    }

    fn search_directories(
        &mut self,
        directories: Option<&CStr>,
        object: &LinkMap,
    ) -> Option<Finding> {
        directories
            .filter(|list| !list.is_empty())?
            .to_bytes()
            .split(|&byte| byte == b':')
            .find_map(|directory| {
                self.expand_path(directory, object).ok()?;
                self.candidate.append_text(if directory.is_empty() { b"" } else { b"/" }).ok()?;
                self.candidate.append_text(self.name).ok()?;
                self.inspect_candidate()
            })
    }

    /// Searches as the loader does for `object`, up to the system's directories.
    fn search_library(&mut self, object: &LinkMap) -> Option<Finding> {
        if self.name.contains(&b'/') {
            self.expand_path(self.name, object).ok()?;
            return self.inspect_candidate();
        }
        let program = object.iterate_backward().last()?;
        let run_path = find_string(object, StringTag::RunPath);
        let find_old_path =
            |object| find_string(object, StringTag::Rpath).filter(|_| run_path.is_none());
        let search_paths = [
            (find_old_path(object), object),
            (find_old_path(program), program),
            (get_variable(c"LD_LIBRARY_PATH"), program),
            (run_path, object),
        ];
        search_paths
            .into_iter()
            .find_map(|(directories, origin)| self.search_directories(directories, origin))
    }

    /// Call it after [`Finding::Staged`].
    fn has_found_held_library(&self) -> bool {
        self.message.get_payload().is_some_and(is_agent_library)
    }

    fn report_missed_library(&mut self) {
        let _ = forward_call(self.message, CallKind::MissLibrary.into(), self.candidate.as_c_str());
    }
}

/// Returns whether an object before `object` already has or needs `name`, so that the loader has not
/// searched for it again.
fn is_resolved_earlier(object: &LinkMap, name: &CStr) -> bool {
    object.iterate_backward().skip(1).any(|object| {
        let own_name = find_string(object, StringTag::SharedObjectName);
        own_name.map_or_else(|| object.get_name().to_bytes().get_file_name(), CStr::to_bytes)
            == name.to_bytes()
            || object.list_strings(StringTag::Needed).any(|needed| needed == name)
    })
}

#[inline(never)]
fn check_dependency(object: &LinkMap, name: &CStr) {
    let mut search = Search {
        name: name.to_bytes(),
        candidate: &mut allocate_path(),
        message: &mut Message::new(),
    };
    match search.search_library(object) {
        None | Some(Finding::Original) => {}
        Some(Finding::Staged) if search.has_found_held_library() => {}
        Some(Finding::Staged | Finding::Removed) => search.report_missed_library(),
    }
}

/// Returns the object that holds `address`, which must stay loaded.
pub(crate) fn find_object(address: Opaque) -> Option<&'static LinkMap> {
    const RTLD_DL_LINKMAP: c_int = 2;
    let mut object = ptr::null_mut();
    // SAFETY: the call fills both variables, and `object` is null or an entry of the loader.
    unsafe {
        let is_found = libc::dladdr1(
            address,
            MaybeUninit::uninit().as_mut_ptr(),
            &mut object,
            RTLD_DL_LINKMAP,
        ) != 0;
        object.cast::<LinkMap>().as_ref().filter(|_| is_found)
    }
}

/// Runs under the loader's lock, and checks the objects that are new since its last call. They are at
/// the end of the list that `member` belongs to.
unsafe extern "C" fn check_new_objects(
    information: *mut libc::dl_phdr_info,
    _size: usize,
    member: Opaque,
) -> c_int {
    static CHECKED_COUNT: AtomicU64 = AtomicU64::new(0);
    // SAFETY: the loader passes its information, and `check_dependencies` an entry of its list.
    let (loaded_count, member) = unsafe { ((*information).dlpi_adds, &*member.cast::<LinkMap>()) };
    let new_count = loaded_count.saturating_sub(CHECKED_COUNT.load(Relaxed));
    if new_count > 0 {
        filter::check_loaded_sites();
    }
    let last_object = member.iterate_forward().last().unwrap_or(member);
    for object in last_object.iterate_backward().take(new_count as usize) {
        if !object.get_name().to_bytes().starts_with(b"linux-vdso") {
            code_files::report_library(object.get_name());
        }
        for name in
            object.list_strings(StringTag::Needed).filter(|name| !is_resolved_earlier(object, name))
        {
            check_dependency(object, name);
        }
    }
    CHECKED_COUNT.store(loaded_count, Relaxed);
    // This ends the iteration.
    1
}

static HAS_CALLED_DLOPEN: AtomicBool = AtomicBool::new(false);
/// Set in a child of `fork` until it calls `dlopen`. The parent checks the inherited objects, and one of
/// its other threads can have held the lock of `dl_iterate_phdr`, which `fork` does not reset.
static HAS_ONLY_INHERITED_OBJECTS: AtomicBool = AtomicBool::new(false);

#[used]
#[unsafe(link_section = ".init_array")]
static CONSTRUCTOR: extern "C" fn() = register_fork_handler;

extern "C" fn register_fork_handler() {
    extern "C" fn mark_inherited_objects() {
        HAS_ONLY_INHERITED_OBJECTS.store(true, SeqCst);
    }
    // SAFETY: the handler is async-signal-safe.
    unsafe { libc::pthread_atfork(None, None, Some(mark_inherited_objects)) };
}

/// No code can run after `dlopen`. Its objects are therefore checked at the next call of the loader,
/// and before any result can be published: at a cut, and when the process ends.
pub(crate) fn check_dependencies() {
    let _errno = SavedErrno::save();
    let _call = ActiveCall::begin();
    if has_agent()
        && !HAS_ONLY_INHERITED_OBJECTS.load(SeqCst)
        && let Some(member) = find_object(check_new_objects as Opaque)
    {
        // SAFETY: the callback expects an entry of the loader's list.
        unsafe {
            libc::dl_iterate_phdr(Some(check_new_objects), ptr::from_ref(member).cast_mut().cast())
        };
    }
}

/// Checks the libraries that `dlopen` has loaded since the last check.
pub(crate) fn check_new_libraries() {
    if HAS_CALLED_DLOPEN.load(SeqCst) {
        check_dependencies();
    }
}

/// Loads `path` if it is a file that only the program sees, and returns the result of `dlopen`.
#[inline(never)]
fn load_staged_library(path: &CStr, flags: c_int, caller: Opaque) -> Option<Opaque> {
    // SAFETY: the program's entry is never freed.
    let object = find_object(caller).or_else(|| unsafe { read_loader_state().program.as_ref() })?;
    let mut search = Search {
        name: path.to_bytes(),
        candidate: &mut allocate_path(),
        message: &mut Message::new(),
    };
    // SAFETY: `path` is a string, and the program has asked for this library.
    let open_library =
        |path: &CStr, flags| unsafe { NEXT_DLOPEN.get_function()(path.as_ptr(), flags) };
    match search.search_library(object)? {
        Finding::Original => None,
        // `respare-loader-audit` also keeps the name and the `$ORIGIN` of a held library.
        Finding::Staged
            if search.has_found_held_library()
                && search.candidate.starts_with(b"/")
                && get_variable(c"LD_AUDIT").is_some() =>
        {
            None
        }
        Finding::Staged => Some(open_library(search.message.get_path()?, flags)),
        Finding::Removed => {
            let handle = open_library(search.candidate.as_c_str(), flags | libc::RTLD_NOLOAD);
            if handle.is_null() && flags & libc::RTLD_NOLOAD == 0 {
                search.report_missed_library();
            }
            Some(handle)
        }
    }
}

/// Through a handle of libc, as in Python's ctypes, or with `RTLD_DEEPBIND`, a program can reach the
/// functions that this library hides. respare's own libraries only patch them.
fn check_binding(path: Option<&CStr>, flags: c_int, caller: Opaque) {
    let is_libc = path.is_some_and(|path| path.to_bytes().get_file_name().starts_with(b"libc.so"));
    let is_own_library = || {
        let mut object = MaybeUninit::uninit();
        // SAFETY: a successful call stores a name, which for the executable is its first argument.
        let name = unsafe {
            (libc::dladdr(caller, object.as_mut_ptr()) != 0)
                .then(|| borrow_text(object.assume_init().dli_fname))
        };
        let name = name.flatten().unwrap_or_default().to_bytes();
        is_agent_library(name) || name.get_file_name().starts_with(b"librespare")
    };
    if (is_libc || flags & libc::RTLD_DEEPBIND != 0) && !is_own_library() {
        writes::disable_write_log();
        filter::trap_libc_code();
    }
}

/// `dlopen` in `c/support.c` jumps to `next_function`, or else returns `handle`.
#[repr(C)]
pub(crate) struct LoadDecision {
    handle: Opaque,
    next_function: Option<OpenFunction>,
}

fn decide_load(path: Option<&CStr>, flags: c_int, caller: Opaque) -> LoadDecision {
    HAS_ONLY_INHERITED_OBJECTS.store(false, SeqCst);
    check_binding(path, flags, caller);
    check_dependencies();
    filter::redirect_handle_symbols();
    HAS_CALLED_DLOPEN.store(true, SeqCst);
    match path.filter(|_| has_agent()).and_then(|path| load_staged_library(path, flags, caller)) {
        Some(handle) => LoadDecision { handle, next_function: None },
        None => LoadDecision {
            handle: ptr::null_mut(),
            next_function: Some(NEXT_DLOPEN.get_function()),
        },
    }
}

export! {
    fn prepare_dlopen(path: Text, flags: c_int, caller: Opaque) -> LoadDecision =
        decide_load(borrow_text(path), flags, caller);

    fn respare_staging_check_libraries() -> () = check_new_libraries();

    // AddressSanitizer otherwise refuses to follow a preloaded library. This one replaces no allocator.
    fn __asan_default_options() -> Text = c"verify_asan_link_order=0".as_ptr();
}

/// Replaces the directory of an alias of `respare-loader-audit` with that of the object's own name, which is shorter.
///
/// # Safety
/// `origin` holds the result of `RTLD_DI_ORIGIN` for `object`.
unsafe fn resolve_origin_alias(object: &LinkMap, origin: *mut u8) {
    // SAFETY: the caller guarantees it.
    let alias = unsafe { CStr::from_ptr(origin.cast()) }.to_bytes();
    let directory = object.get_name().to_bytes().split_file_name().0;
    let directory = directory.strip_suffix(b"/").filter(|it| !it.is_empty()).unwrap_or(directory);
    if alias.starts_with(b"/proc/")
        && alias.ends_with(b"/./../fd")
        && directory.len() <= alias.len()
    {
        // SAFETY: the buffer holds a longer string.
        unsafe {
            origin.copy_from(directory.as_ptr(), directory.len());
            origin.add(directory.len()).write(0);
        }
    }
}

interpose! {
    // glibc's handle is the object's `link_map`.
    fn dlinfo(handle: Opaque, request: c_int, result: Opaque) -> c_int = |next| {
        let status = next(handle, request, result);
        if status == 0 && request == libc::RTLD_DI_ORIGIN {
            resolve_origin_alias(&*handle.cast(), result.cast());
        }
        status
    };
    fn dlclose(handle: Opaque) -> c_int = |next| {
        check_dependencies();
        next(handle)
    };
}
