//! Records that a rank has created an entry in `$TMPDIR`, so that a node which lacks that directory does not join.

use std::path::PathBuf;
use std::sync::LazyLock;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use respare_output_client::protocol::PathCall;
use respare_publisher::directory::OutputDirectory;
use respare_publisher::error::Result;

use crate::location::LocatedCall;
use crate::temporary::find_temporary_path;

/// `None` if the variable is not set, since every node has `/tmp`.
static TEMPORARY_DIRECTORY: LazyLock<Option<PathBuf>> =
    LazyLock::new(|| std::fs::canonicalize(std::env::var_os("TMPDIR")?).ok());
static IS_RECORDED: AtomicBool = AtomicBool::new(false);

/// Runs before the rank makes `call`.
pub fn record_temporary_use(
    directory: &OutputDirectory,
    call: &PathCall,
    located: &LocatedCall,
) -> Result<()> {
    let is_creation = match *call {
        PathCall::Open { flags, .. } => {
            flags as i32 & libc::O_CREAT != 0 || flags as i32 & libc::O_TMPFILE == libc::O_TMPFILE
        }
        PathCall::MakeDirectory { .. }
        | PathCall::MakeSymbolicLink { .. }
        | PathCall::Rename { .. }
        | PathCall::Link { .. } => true,
        _ => false,
    };
    if is_creation
        && !IS_RECORDED.load(Relaxed)
        && let Some(path) = find_temporary_path(&located.target.location)
        && TEMPORARY_DIRECTORY.as_ref().is_some_and(|root| path.starts_with(root))
    {
        directory.mark_temporary_use()?;
        IS_RECORDED.store(true, Relaxed);
    }
    Ok(())
}
