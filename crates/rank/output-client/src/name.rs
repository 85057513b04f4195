//! Validates the `name` argument of `respare_get_output_path`.

use std::path::{Component, Path};

use crate::open_files::HIDDEN_DIRECTORY;

/// The subdirectory of the output directory with the ranks' logs.
pub const STDOUT_DIRECTORY: &str = "stdout";
const MAX_COMPONENT_BYTES: usize = 255;
const MAX_NAME_BYTES: usize = 2048;

/// Returns an error message unless `name` is a file that a program may write inside the output
/// directory.
pub fn check_output_name(name: &str) -> Result<(), String> {
    let path = Path::new(name);
    let reason = if path.is_absolute() || path.components().any(|part| part == Component::ParentDir)
    {
        "it must be a relative path without \"..\"".to_owned()
    } else if matches!(name.rsplit('/').next(), Some("" | ".")) {
        "it must name a file".to_owned()
    } else if name.contains('\0') {
        "it contains a NUL byte".to_owned()
    } else if name.len() > MAX_NAME_BYTES
        || path.iter().any(|part| part.len() > MAX_COMPONENT_BYTES)
    {
        format!("it exceeds {MAX_NAME_BYTES} bytes, or a component exceeds {MAX_COMPONENT_BYTES}")
    } else {
        return check_not_reserved(path);
    };
    Err(format!("invalid output name {name:?}: {reason}"))
}

/// Returns an error message if `name` is in a subdirectory that respare itself writes.
pub fn check_not_reserved(name: &Path) -> Result<(), String> {
    match name.iter().find(|part| *part != ".") {
        Some(first) if first == HIDDEN_DIRECTORY || first == STDOUT_DIRECTORY => {
            Err(format!("invalid output name {name:?}: {first:?} is reserved by respare"))
        }
        _ => Ok(()),
    }
}
