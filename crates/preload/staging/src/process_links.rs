//! Follows the links of /proc that lead to a process's files, such as /proc/self/cwd and /dev/fd/3.
//! The agent cannot, and the kernel would follow them past staging.

use core::ffi::{CStr, c_int};

use respare_interpose::{ByteString, PathBuffer, SavedErrno, TextBuffer, parse_number};

use crate::kernel;
use crate::locations::is_staging_path;

pub(crate) fn may_have_process_link(path: &[u8]) -> bool {
    if path.starts_with(b"/proc/") {
        return path.contains_text(b"/fd/")
            || path.contains_text(b"/cwd/")
            || path.contains_text(b"/root/");
    }
    path.starts_with(b"/dev/fd/") || path == b"/dev/stdin"
}

/// Returns whether it has written the path of a named file to `expanded`.
pub(crate) fn expand_process_link(
    path: &[u8],
    follows_last_link: bool,
    expanded: &mut PathBuffer,
) -> bool {
    let path = if path == b"/dev/stdin" { b"/dev/fd/0" } else { path };
    let _errno = SavedErrno::save();
    let mut prefix = TextBuffer::<64>::new();
    let mut rest = path;
    expanded.clear();
    // The links before the one to a file are relative, or lead to /proc.
    while !rest.is_empty() && (!expanded.starts_with(b"/") || expanded.starts_with(b"/proc/")) {
        rest = rest[1..].split_before(b'/').1;
        if (rest.is_empty() && !follows_last_link)
            || prefix.assign_parts(&[&path[..path.len() - rest.len()]]).is_err()
        {
            return false;
        }
        let _ = kernel::read_link(prefix.as_c_str(), expanded);
    }
    // The link to a listing already leads to the right directory, and a removed file has no name. The agent
    // must see a change of a working copy, which it may have sealed as unchanged.
    let is_file = || {
        kernel::read_path_status(prefix.as_c_str())
            .is_ok_and(|file| kernel::has_type(file.st_mode, libc::S_IFREG))
    };
    expanded.starts_with(b"/")
        && !(rest.is_empty() && is_staging_path(expanded) && !is_file())
        && !expanded.contains_text(b" (deleted)")
        && expanded.append_text(rest).is_ok()
        && !may_have_process_link(expanded)
}

/// Returns the descriptor of this process whose link `path` is.
pub(crate) fn parse_descriptor_link(path: &CStr) -> Option<c_int> {
    let index =
        [c"/dev/stdin", c"/dev/stdout", c"/dev/stderr"].iter().position(|&link| link == path);
    let link =
        || split_own_link(path).filter(|(descriptor, rest)| *descriptor >= 0 && rest.is_empty());
    index.map(|index| index as c_int).or_else(|| Some(link()?.0))
}

/// Splits a `path` that starts with the link to a descriptor or to the working directory of this
/// process into that descriptor and the rest.
pub(crate) fn split_own_link(path: &CStr) -> Option<(c_int, &CStr)> {
    const MAX_DIGIT_COUNT: usize = 9;
    let bytes = path.to_bytes();
    let (descriptor, rest) =
        match bytes.strip_prefix(b"/proc/self/fd/").or_else(|| bytes.strip_prefix(b"/dev/fd/")) {
            Some(number) => {
                let (descriptor, rest) = parse_number(number, 10);
                (1..=MAX_DIGIT_COUNT)
                    .contains(&(number.len() - rest.len()))
                    .then_some((descriptor as c_int, rest))?
            }
            None => (libc::AT_FDCWD, bytes.strip_prefix(b"/proc/self/cwd")?),
        };
    matches!(rest, [] | [b'/', ..])
        .then(|| (descriptor, &path[bytes.len() - rest.skip_bytes(b"/").len()..]))
}
