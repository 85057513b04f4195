//! Applies Linux's rules for a path that ends in `/`, `.` or `..`. A resolved path has lost that suffix.

use respare_output_client::protocol::PathCall;
use respare_publisher::error::{IoContext, Result, refuse};

use crate::location::{LocatedCall, Location, ResolvedPath};
use crate::path_status::find_entry;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Suffix {
    None,
    /// A slash follows the last name.
    Slash,
    Dot,
    DotDot,
}

impl Suffix {
    pub fn from_path(path: &[u8]) -> Self {
        match path.rsplit(|&byte| byte == b'/').find(|component| !component.is_empty()) {
            Some(b".") => Self::Dot,
            Some(b"..") => Self::DotDot,
            Some(_) if path.ends_with(b"/") => Self::Slash,
            _ => Self::None,
        }
    }

    fn is_dot_component(self) -> bool {
        matches!(self, Self::Dot | Self::DotDot)
    }
}

/// Returns whether `call` creates or removes the last component of its path. In any other call, a
/// trailing slash makes the kernel follow a link there.
pub fn is_entry_change(call: &PathCall) -> bool {
    matches!(
        call,
        PathCall::MakeDirectory { .. }
            | PathCall::MakeSymbolicLink { .. }
            | PathCall::RemoveFile { .. }
            | PathCall::RemoveDirectory { .. }
            | PathCall::Rename { .. }
            | PathCall::Link { .. }
    )
}

/// Returns whether `path` is a directory, or `None` if it does not exist.
fn find_directory_flag(path: &ResolvedPath) -> Result<Option<bool>> {
    let Location::Unstaged(path, _) = &path.location else {
        return Ok(path.entry.as_ref().map(|entry| entry.metadata.is_dir()));
    };
    Ok(find_entry(path).context("inspect", path)?.map(|metadata| metadata.is_dir()))
}

/// Fails as the kernel does if the suffix of a path of `call` does not suit its entry.
pub fn check_suffixes(call: &PathCall, located: &LocatedCall) -> Result<()> {
    let suffix = Suffix::from_path(&call.get_path().0.path);
    let source_suffix = match call {
        PathCall::Rename { source, .. } | PathCall::Link { source, .. } => {
            Suffix::from_path(&source.path)
        }
        _ => Suffix::None,
    };
    let reaches_kernel =
        |path: &ResolvedPath| !path.is_redirected && path.location.get_name().is_none();
    if (suffix, source_suffix) == (Suffix::None, Suffix::None)
        || located.source.iter().chain([&located.target]).all(reaches_kernel)
    {
        return Ok(());
    }
    let is_directory = find_directory_flag(&located.target)?;
    let is_source_directory = located.source.as_ref().map_or(Ok(None), find_directory_flag)?;
    let errno = match call {
        _ if suffix.is_dot_component() && is_directory.is_none() => libc::ENOENT,
        _ if source_suffix.is_dot_component() && is_source_directory.is_none() => libc::ENOENT,
        PathCall::Rename { flags, .. } => match is_source_directory {
            _ if source_suffix.is_dot_component() => libc::EBUSY,
            Some(_) if flags & libc::RENAME_NOREPLACE != 0 && is_directory.is_some() => {
                libc::EEXIST
            }
            _ if suffix.is_dot_component() => libc::EBUSY,
            Some(false) => libc::ENOTDIR,
            _ => return Ok(()),
        },
        _ if source_suffix == Suffix::Slash && is_source_directory == Some(false) => libc::ENOTDIR,
        _ if suffix == Suffix::None => return Ok(()),
        PathCall::Link { .. } | PathCall::MakeSymbolicLink { .. } if is_directory.is_none() => {
            libc::ENOENT
        }
        PathCall::Link { .. }
        | PathCall::MakeSymbolicLink { .. }
        | PathCall::MakeDirectory { .. } => return Ok(()),
        PathCall::RemoveDirectory { .. } if suffix == Suffix::Dot => libc::EINVAL,
        PathCall::RemoveDirectory { .. } if suffix == Suffix::DotDot => libc::ENOTEMPTY,
        PathCall::Open { flags, .. }
            if suffix == Suffix::Slash && *flags as i32 & libc::O_CREAT != 0 =>
        {
            libc::EISDIR
        }
        _ if is_directory == Some(false) => libc::ENOTDIR,
        _ => return Ok(()),
    };
    Err(refuse(errno))
}
