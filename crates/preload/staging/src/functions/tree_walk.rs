//! Replaces `ftw`, `nftw` and `fts_open`, whose calls inside glibc would see only the inputs.

use core::ffi::{CStr, c_int};
use core::{mem, ptr, slice};

use libc::{S_IFDIR, S_IFLNK, dirent};
use respare_interpose::{ByteString, Errno, PathBuffer, ReturnValue, interpose};

use super::listings::scandir;
use crate::agent::{CallKind, Message, Outcome, forward_call};
use crate::buffers::allocate_path;
use crate::call_state::ForwardedCall;
use crate::environment::StringList;
use crate::identity::{stat_link, stat_target};
use crate::{Opaque, Result, Text, kernel};

// The constants of <ftw.h>.
const FTW_PHYS: c_int = 1;
const FTW_CHDIR: c_int = 4;
const FTW_DEPTH: c_int = 8;
const FTW_ACTIONRETVAL: c_int = 16;
const FTW_SKIP_SUBTREE: c_int = 2;
const FTW_SKIP_SIBLINGS: c_int = 3;

/// `FTW_F` to `FTW_SLN`
#[derive(Clone, Copy, PartialEq, Eq)]
#[repr(C)]
pub(crate) enum EntryKind {
    File,
    Directory,
    UnreadableDirectory,
    WithoutStatus,
    Link,
    FinishedDirectory,
    DanglingLink,
}

/// `struct FTW`
#[derive(Clone, Copy)]
#[repr(C)]
pub(crate) struct Position {
    name_offset: c_int,
    level: c_int,
}

/// A visitor of `ftw` ignores the last argument. The large-file twins have the same layouts.
pub(crate) type Visitor = extern "C" fn(Text, &libc::stat, EntryKind, &mut Position) -> c_int;

/// The entries of a directory in alphabetical order, in memory from `malloc`.
struct Entries(&'static [*mut dirent]);

impl Entries {
    fn read_directory(path: &CStr) -> Option<Self> {
        unsafe extern "C" {
            fn alphasort(first: Opaque, second: Opaque) -> c_int;
        }
        let mut list = ptr::null_mut::<*mut dirent>();
        // SAFETY: the arguments are those of `scandir`.
        let count = unsafe {
            scandir(path.as_ptr(), (&raw mut list).cast(), ptr::null_mut(), alphasort as Opaque)
        };
        let count = usize::try_from(count).ok()?;
        // SAFETY: the list has `count` entries, and only `drop` frees it.
        Some(Self(if count == 0 { &[] } else { unsafe { slice::from_raw_parts(list, count) } }))
    }

    fn list_names(&self) -> impl Iterator<Item = &[u8]> {
        // SAFETY: each entry has a name.
        let names = self
            .0
            .iter()
            .map(|&entry| unsafe { CStr::from_ptr((&raw const (*entry).d_name).cast()) });
        names.map(CStr::to_bytes).filter(|name| !matches!(*name, b"." | b".."))
    }
}

impl Drop for Entries {
    fn drop(&mut self) {
        let list = (!self.0.is_empty()).then_some(self.0.as_ptr().cast_mut().cast());
        // SAFETY: this value owns the entries and their list.
        self.0
            .iter()
            .copied()
            .chain(list)
            .for_each(|address| unsafe { libc::free(address.cast()) });
    }
}

/// The device and inode numbers of the directories that a walk has entered, as a tree of `tsearch`.
struct VisitedDirectories(Opaque);

unsafe extern "C" {
    fn tsearch(key: Opaque, root: &mut Opaque, compare: KeyComparison) -> *const Opaque;
    fn tdestroy(root: Opaque, free_key: unsafe extern "C" fn(Opaque));
}

struct Visit {
    id: (libc::dev_t, libc::ino_t),
    /// Whether its path has a symbolic link.
    is_linked: bool,
}

type KeyComparison = extern "C" fn(&Visit, &Visit) -> c_int;

impl VisitedDirectories {
    /// Returns whether the directory with `status` is new. Without a link, only its twin in a separate output
    /// directory has the same numbers, and that is another directory for the program.
    fn insert_directory(&mut self, status: &libc::stat, is_linked: bool) -> Result<bool> {
        extern "C" fn compare_ids(first: &Visit, second: &Visit) -> c_int {
            first.id.cmp(&second.id) as c_int
        }
        // SAFETY: the key is initialized before its use, and belongs to the tree if that has taken it.
        unsafe {
            let key = libc::malloc(size_of::<Visit>());
            if key.is_null() {
                return Err(Errno(libc::ENOMEM));
            }
            key.cast::<Visit>().write(Visit { id: (status.st_dev, status.st_ino), is_linked });
            let stored_key = tsearch(key, &mut self.0, compare_ids).as_ref().copied();
            if stored_key != Some(key) {
                libc::free(key);
            }
            let stored_key = stored_key.ok_or(Errno(libc::ENOMEM))?;
            Ok(stored_key == key || !is_linked && !(*stored_key.cast::<Visit>()).is_linked)
        }
    }
}

impl Drop for VisitedDirectories {
    fn drop(&mut self) {
        // SAFETY: this value owns the tree and its keys.
        unsafe { tdestroy(self.0, libc::free) }
    }
}

struct Walk<'a> {
    visit: Visitor,
    flags: c_int,
    /// `ftw` reports a dangling link as one without a status.
    dangling_kind: EntryKind,
    path: &'a mut PathBuffer,
    visited_directories: VisitedDirectories,
}

impl Walk<'_> {
    /// Returns 0 in place of a `result` that only asks to skip something.
    fn accept_action(&self, result: c_int, action: c_int) -> c_int {
        if self.flags & FTW_ACTIONRETVAL != 0 && result == action { 0 } else { result }
    }

    fn inspect_entry(&self, status: &mut libc::stat) -> EntryKind {
        let inspect = if self.flags & FTW_PHYS != 0 { stat_link } else { stat_target };
        // SAFETY: the pointers are those of a string and of a reference.
        if unsafe { inspect(self.path.as_c_pointer(), status) } != 0 {
            // SAFETY: as above.
            let is_link = unsafe { stat_link(self.path.as_c_pointer(), status) } == 0;
            return if is_link { self.dangling_kind } else { EntryKind::WithoutStatus };
        }
        match status.st_mode & libc::S_IFMT {
            S_IFLNK => EntryKind::Link,
            S_IFDIR => EntryKind::Directory,
            _ => EntryKind::File,
        }
    }

    fn walk_children(&mut self, children: &Entries, level: c_int, is_linked: bool) -> c_int {
        let length = self.path.len();
        let separator: &[u8] = if self.path.ends_with(b"/") { b"" } else { b"/" };
        let position =
            Position { name_offset: (length + separator.len()) as c_int, level: level + 1 };
        for name in children.list_names() {
            let result =
                match self.path.append_text(separator).and_then(|()| self.path.append_text(name)) {
                    Ok(()) => self.walk_entry(position, is_linked),
                    Err(error) => error.report_failure(),
                };
            self.path.truncate(length);
            if result != 0 {
                return self.accept_action(result, FTW_SKIP_SIBLINGS);
            }
        }
        0
    }

    fn is_link(&self) -> bool {
        // SAFETY: zeros are a valid status, and the pointers are those of a string and of a reference.
        unsafe {
            let mut status: libc::stat = mem::zeroed();
            stat_link(self.path.as_c_pointer(), &mut status) == 0
                && kernel::has_type(status.st_mode, S_IFLNK)
        }
    }

    /// `is_linked` says that the walk has followed a link to the entry's parent.
    fn walk_entry(&mut self, mut position: Position, mut is_linked: bool) -> c_int {
        // SAFETY: zeros are a valid status.
        let mut status = unsafe { mem::zeroed() };
        let mut kind = self.inspect_entry(&mut status);
        if kind == EntryKind::WithoutStatus && position.level == 0 {
            return -1;
        }
        let mut children = None;
        if kind == EntryKind::Directory {
            // As glibc does, it enters a directory once, however many links lead there.
            if self.flags & FTW_PHYS == 0 {
                is_linked = is_linked || position.level > 0 && self.is_link();
                match self.visited_directories.insert_directory(&status, is_linked) {
                    Ok(true) => {}
                    Ok(false) => return 0,
                    Err(error) => return error.report_failure(),
                }
            }
            children = Entries::read_directory(self.path.as_c_str());
            if children.is_none() {
                kind = EntryKind::UnreadableDirectory;
            }
        }
        let is_deferred = children.is_some() && self.flags & FTW_DEPTH != 0;
        let mut result = 0;
        if !is_deferred {
            result = (self.visit)(self.path.as_c_pointer(), &status, kind, &mut position);
        }
        if result == 0
            && let Some(children) = &children
        {
            result = self.walk_children(children, position.level, is_linked);
        }
        if result == 0 && is_deferred {
            result = (self.visit)(
                self.path.as_c_pointer(),
                &status,
                EntryKind::FinishedDirectory,
                &mut position,
            );
        }
        self.accept_action(result, FTW_SKIP_SUBTREE)
    }
}

#[inline(never)]
fn is_staged(path: &CStr) -> bool {
    let _call = ForwardedCall::begin();
    let mut message = Message::new();
    forward_call(&mut message, CallKind::Inspect.into(), path) != Ok(Outcome::Proceed)
        || message.get_payload().is_some()
}

fn refuse_walk<T: ReturnValue>(function: &[u8]) -> T {
    kernel::write_parts(
        libc::STDERR_FILENO,
        [b"respare: ", function, b" cannot walk the launch or output directory\n"],
    );
    Errno(libc::ENOTSUP).report_failure()
}

/// The layers of a staged tree can be on several devices, so `FTW_MOUNT` has no effect.
#[inline(never)]
fn walk_tree(root: &CStr, visit: Visitor, flags: c_int, dangling_kind: EntryKind) -> c_int {
    if flags & FTW_CHDIR != 0 {
        return refuse_walk(b"nftw with FTW_CHDIR");
    }
    let mut path = allocate_path();
    if let Err(error) = path.append_text(root.to_bytes()) {
        return error.report_failure();
    }
    while path.len() > 1 && path.ends_with(b"/") {
        let length = path.len() - 1;
        path.truncate(length);
    }
    let position = Position { name_offset: path.split_file_name().0.len() as c_int, level: 0 };
    let mut walk = Walk {
        visit,
        flags,
        dangling_kind,
        path: &mut path,
        visited_directories: VisitedDirectories(ptr::null_mut()),
    };
    let result = walk.walk_entry(position, false);
    walk.accept_action(result, FTW_SKIP_SIBLINGS)
}

/// Returns the result of the walk, unless glibc's own function can walk `root`.
pub(crate) fn walk_if_staged(
    root: &CStr,
    visit: Visitor,
    flags: c_int,
    dangling_kind: EntryKind,
) -> Option<c_int> {
    is_staged(root).then(|| walk_tree(root, visit, flags, dangling_kind))
}

interpose! {
    fn nftw | nftw64(root: Text, visit: Visitor, limit: c_int, flags: c_int) -> c_int = |next| {
        walk_if_staged(CStr::from_ptr(root), visit, flags, EntryKind::DanglingLink)
            .unwrap_or_else(|| next(root, visit, limit, flags))
    };

    fn ftw | ftw64(root: Text, visit: Visitor, limit: c_int) -> c_int = |next| {
        walk_if_staged(CStr::from_ptr(root), visit, 0, EntryKind::WithoutStatus)
            .unwrap_or_else(|| next(root, visit, limit))
    };

    fn fts_open | fts64_open(roots: StringList<'_>, flags: c_int, compare: Opaque) -> Opaque = |next| {
        if roots.list_strings().any(is_staged) {
            return refuse_walk(b"fts_open");
        }
        next(roots, flags, compare)
    };
}
