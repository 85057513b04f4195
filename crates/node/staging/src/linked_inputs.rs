//! Joins the hard links among the inputs of a job with a separate output directory.
//!
//! The name that the program writes gets a copy, which its other links then read. The marker
//! `linked-inputs/INODE/KEY` in the staging directory has each name that any generation has opened for a change.

use std::os::unix::fs::MetadataExt;

use respare_publisher::directory::{list_directory, read_marker};
use respare_publisher::error::Result;
use respare_publisher::identity::Identity;
use respare_publisher::name::OutputName;
use respare_publisher::revision::Revision;

use crate::workspace::{Entry, Layer, Workspace};

/// Returns whether `entry`, that of `name`, is the file `input` or a copy of it.
fn is_link_to(
    workspace: &Workspace,
    name: &OutputName,
    entry: &Entry,
    input: &Entry,
) -> Result<bool> {
    let identity = Identity { inode: input.metadata.ino(), is_input: true };
    Ok(entry.layer == Layer::Input || workspace.assign_identity(name)? == identity)
}

fn is_changed(entry: &Entry, input: &Entry) -> bool {
    !Revision::from_metadata(&input.metadata).matches(&entry.metadata)
}

/// Returns the other link through which the program has changed `entry`, that of `name`. If the call
/// `is_change`, both names are published from now on.
pub fn find_changed_link(
    workspace: &Workspace,
    name: &OutputName,
    entry: &Entry,
    is_change: bool,
) -> Result<Option<(OutputName, Entry)>> {
    let directory = &workspace.directory;
    if directory.root != directory.state_root || !entry.metadata.is_file() {
        return Ok(None);
    }
    let is_linked = |input: &Entry| input.metadata.is_file() && input.metadata.nlink() > 1;
    let Some(input) = workspace.find_input(name)?.filter(is_linked) else { return Ok(None) };
    if is_changed(entry, &input) || !is_link_to(workspace, name, entry, &input)? {
        return Ok(None);
    }
    let markers = directory.staging.join("linked-inputs").join(input.metadata.ino().to_string());
    for marker in list_directory(&markers)? {
        let Some(other) = read_marker(&marker)?.as_deref().and_then(OutputName::from_path) else {
            continue;
        };
        let Some(copy) = workspace.find_entry(&other)? else { continue };
        if copy.layer == Layer::Input
            || !is_changed(&copy, &input)
            || !is_link_to(workspace, &other, &copy, &input)?
        {
            continue;
        } else if is_change && other != *name {
            workspace.add_input_mirror(&other, name)?;
        }
        return Ok(Some((other, copy)));
    }
    if is_change {
        workspace.create_marker(&markers.join(name.compute_key()), name.as_path())?;
    }
    Ok(None)
}
