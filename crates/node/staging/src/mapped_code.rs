//! Lists the code in a process that could change files without glibc.

use std::collections::BTreeMap;
use std::ffi::OsStr;
use std::fs::{self, File};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::Mutex;

use respare_image_abi::LOADER_TRAMPOLINE_ADDRESS;

use crate::direct_calls::{DirectCalls, scan_code, scan_file};

const MAX_ANONYMOUS_BYTES: u64 = 1 << 20;

/// How the names start of the kernel's code, of glibc's files and of respare's own libraries.
const EXEMPT_PREFIXES: [&str; 13] = [
    "[vdso]",
    "[vsyscall]",
    "[uprobes]",
    "ld-linux",
    "ld-2.",
    "libc.so.",
    "libc-2.",
    "libpthread.so.",
    "libpthread-2.",
    "librt.so.",
    "librt-2.",
    "memfd:respare",
    "librespare.so",
];

const SANITIZER_PREFIXES: [&str; 4] = ["libasan.so", "liblsan.so", "libtsan.so", "libubsan.so"];

/// The device, the inode number, the length and the change time.
type FileIdentity = (u64, u64, u64, i64, i64);

static SCAN_RESULTS: Mutex<BTreeMap<FileIdentity, Option<DirectCalls>>> =
    Mutex::new(BTreeMap::new());

/// An executable mapping.
pub struct MappedCode {
    /// Empty for anonymous memory.
    pub path: PathBuf,
    source: Source,
}

enum Source {
    File {
        inode: u64,
    },
    Memory(Vec<u8>),
    /// Writable, or too large to read at each cut.
    Unknown,
}

fn read_memory(process_id: u32, start: u64, end: u64) -> Option<Vec<u8>> {
    let length = Some(end - start).filter(|&length| length <= MAX_ANONYMOUS_BYTES)?;
    let mut code = vec![0; length as usize];
    File::open(format!("/proc/{process_id}/mem")).ok()?.read_exact_at(&mut code, start).ok()?;
    Some(code)
}

pub fn list_mapped_code(process_id: u32) -> Option<Vec<MappedCode>> {
    let mut mappings = Vec::new();
    for line in fs::read(format!("/proc/{process_id}/maps")).ok()?.split(|&byte| byte == b'\n') {
        let mut fields = line.splitn(6, |&byte| byte == b' ');
        let (range, mode) = (fields.next()?, fields.next().unwrap_or_default());
        if !mode.contains(&b'x') {
            continue;
        }
        let (start, end) = str::from_utf8(range).ok()?.split_once('-')?;
        let [start, end] = [start, end].map(|text| u64::from_str_radix(text, 16).ok());
        let inode = str::from_utf8(fields.nth(2)?).ok()?.parse().ok()?;
        let path = PathBuf::from(OsStr::from_bytes(fields.next().unwrap_or_default().trim_ascii()));
        let name = path.file_name().unwrap_or_default().as_bytes();
        if start? == LOADER_TRAMPOLINE_ADDRESS as u64
            || EXEMPT_PREFIXES.iter().any(|prefix| name.starts_with(prefix.as_bytes()))
        {
            continue;
        }
        let source = match inode {
            _ if mode != b"r-xp" => Source::Unknown,
            0 => read_memory(process_id, start?, end?).map_or(Source::Unknown, Source::Memory),
            _ => Source::File { inode },
        };
        mappings.push(MappedCode { path, source });
    }
    Some(mappings)
}

impl MappedCode {
    /// The direct calls of a sanitizer open only `/proc` and its own reports.
    pub fn bypasses_staging(&self) -> bool {
        let name = self.path.file_name().unwrap_or_default().as_bytes();
        !SANITIZER_PREFIXES.iter().any(|prefix| name.starts_with(prefix.as_bytes()))
            && self.find_direct_calls() == DirectCalls::BypassStaging
            && !self.contains_rank_library()
    }

    /// `librespare.a` makes direct calls itself. The name of its variable survives `strip`.
    fn contains_rank_library(&self) -> bool {
        let name = respare_rank_ipc::environment::SOCKET.as_bytes();
        fs::read(&self.path).is_ok_and(|bytes| memchr::memmem::find(&bytes, name).is_some())
    }

    pub fn find_direct_calls(&self) -> DirectCalls {
        match &self.source {
            Source::File { inode } => scan_file_once(&self.path, *inode),
            Source::Memory(code) => Some(scan_code(code)),
            Source::Unknown => None,
        }
        .unwrap_or(DirectCalls::BypassWriteLog)
    }
}

/// Returns `None` if the file with `inode` is no longer at `path`, or cannot be read.
fn scan_file_once(path: &Path, inode: u64) -> Option<DirectCalls> {
    let metadata = fs::metadata(path).ok().filter(|file| file.ino() == inode && file.is_file())?;
    let identity = (metadata.dev(), inode, metadata.len(), metadata.ctime(), metadata.ctime_nsec());
    let mut results = SCAN_RESULTS.lock().ok()?;
    *results.entry(identity).or_insert_with(|| {
        let result = File::open(path).ok().and_then(|file| scan_file(&file));
        if result != Some(DirectCalls::Harmless) {
            tracing::debug!("the direct system calls of {}: {result:?}", path.display());
        }
        result
    })
}
