//! A rank whose snapshots are images. The preloaded runtime takes them; this forwards its calls.

use std::ffi::{CString, OsString};
use std::io;
use std::os::unix::ffi::OsStringExt;
use std::path::PathBuf;

use respare_output_client::{OutputMode, StdoutFlusher};
use respare_rank_ipc::{ImageFunctions, environment};

/// Holds any path, or the start of an error message.
const TEXT_BYTES: usize = 8192;

pub(crate) struct ImageRank {
    pub functions: &'static ImageFunctions,
    stdout: StdoutFlusher,
    pub rank: u32,
    pub rank_count: u32,
}

impl ImageRank {
    /// Returns `None` unless this process has images.
    pub fn join() -> Option<Self> {
        let read_number = |name| std::env::var(name).ok()?.parse().ok();
        let (rank, rank_count) =
            (read_number(environment::RANK)?, read_number(environment::RANK_COUNT)?);
        let functions = ImageFunctions::find().filter(|functions| (functions.initialize)())?;
        Some(Self { functions, stdout: StdoutFlusher::find_streams(), rank, rank_count })
    }

    /// The flush only attributes stdout to its step. An image holds all buffers.
    #[inline]
    pub fn checkpoint(&self, step: u64) -> io::Result<()> {
        self.stdout.flush_stdout().map(|()| (self.functions.checkpoint)(step))
    }

    pub fn get_output_path(
        &self,
        name: &str,
        mode: OutputMode,
        is_shared: bool,
    ) -> io::Result<PathBuf> {
        let (name, mut text, mut length) = (CString::new(name)?, vec![0; TEXT_BYTES], TEXT_BYTES);
        let get_path = self.functions.get_output_path;
        // SAFETY: `name` is a string, and `text` has `length` bytes.
        let error = unsafe {
            get_path(name.as_ptr(), mode as _, is_shared, text.as_mut_ptr(), &mut length)
        };
        text.truncate(length);
        match error {
            0 => Ok(OsString::from_vec(text).into()),
            _ => {
                let kind = io::Error::from_raw_os_error(error).kind();
                Err(io::Error::new(kind, String::from_utf8_lossy(&text)))
            }
        }
    }
}
