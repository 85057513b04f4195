//! Records that the program has given its default group to a file whose group is foreign. The working copy has
//! the default group anyway; see the publisher's `foreign_groups`.

use std::os::unix::fs::MetadataExt;

use respare_publisher::error::{IoContext, Result};
use respare_publisher::name::OutputName;

use crate::workspace::{Entry, Workspace};

const EXPLICIT_GROUP_SUFFIX: &str = "explicit-group";

fn has_other_group(published: Option<&Entry>) -> bool {
    let default_group = rustix::process::getegid().as_raw();
    published.is_some_and(|it| it.metadata.is_file() && it.metadata.gid() != default_group)
}

impl Workspace {
    /// Call it before the program gives its default group to the file `name`.
    pub fn record_default_group(&self, name: &OutputName) -> Result<()> {
        if let Some(Entry { path, metadata, .. }) = self.find_published(name)?
            && self.directory.is_foreign_group(metadata.gid()).context("inspect", &path)?
        {
            self.create_marker(&self.get_marker_path(name, EXPLICIT_GROUP_SUFFIX), "true")?;
        }
        Ok(())
    }

    /// Returns whether the program has done so since the last seal.
    pub fn take_explicit_group(
        &self,
        name: &OutputName,
        published: Option<&Entry>,
    ) -> Result<bool> {
        Ok(has_other_group(published)
            && self.take_text_marker(name, EXPLICIT_GROUP_SUFFIX)?.is_some())
    }
}
