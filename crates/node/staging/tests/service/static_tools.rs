//! A static executable in an unprotected directory sees the staged files.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::LazyLock;

use crate::Node;
use crate::overlay::{check_refusal, check_scripts, run_natively};

/// The unprotected directory of every [`Node`].
pub static TOOL_DIRECTORY: LazyLock<PathBuf> = LazyLock::new(|| {
    let directory = Path::new(env!("CARGO_TARGET_TMPDIR")).join("static-tools");
    fs::create_dir_all(&directory).unwrap();
    directory
});

#[test]
fn lookups_of_a_static_tool_are_staged_and_its_changes_are_refused() {
    let source = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/service/static_tool.c");
    run_natively(&TOOL_DIRECTORY, &format!("cc -static -pthread {source} -o tool"));
    let tool = TOOL_DIRECTORY.join("tool").display().to_string();
    let preparation =
        "echo appended >> input; mkdir tree; echo inner > tree/file; ln -s tree/file link";
    let read = format!("{tool} read");
    check_scripts(
        &[&format!("{preparation}; {read}"), &format!("echo edited > link; {read}; {read}")],
        false,
    );
    check_refusal(&mut Node::start(), &format!("{tool} write; true"), "killed by SIGSYS");
}
