//! With `--output-directory`, a directory of inputs gets a twin there when the program writes into it. The
//! twin must hide its entries from the users whom the input directory excludes.

use std::fs::{self, Permissions};
use std::io::ErrorKind;
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::path::Path;

use crate::attributes::Attributes;
use crate::directory::{OutputDirectory, find_metadata};
use crate::directory_attributes::apply_open_attributes;
use crate::error::{IoContext, Result};
use crate::extended_attributes::ExtendedAttributes;
use crate::launch_record::LaunchRecord;
use crate::name::OutputName;

/// The permissions of a directory that all other users can list and enter.
const PUBLIC_PERMISSIONS: u32 = 0o055;

fn remove_permissions(path: &Path, permissions: u32) -> Result<()> {
    let mode = path.metadata().context("inspect", path)?.mode() & !permissions;
    fs::set_permissions(path, Permissions::from_mode(mode)).context("change", path)
}

impl OutputDirectory {
    /// Gives the new directory `twin` the group, ACL and mode of the input directory `name`, unless that is
    /// public.
    pub(crate) fn restrict_twin_directory(&self, name: &OutputName, twin: &Path) -> Result<()> {
        if self.root != self.state_root || name.is_outside() {
            return Ok(());
        }
        let record = match LaunchRecord::read(&self.staging) {
            // A member of the group completes the publication; see `group_access`.
            Err(error) if error.get_io_kind() == Some(ErrorKind::PermissionDenied) => {
                return remove_permissions(twin, libc::S_IRWXO);
            }
            result => result?,
        };
        let Some(record) = record else { return Ok(()) };
        let input = Path::new(&record.launch_directory.path).join(name.as_path());
        let Some(metadata) = find_metadata(&input)?
            .filter(|it| it.is_dir() && it.mode() & PUBLIC_PERMISSIONS != PUBLIC_PERMISSIONS)
        else {
            return Ok(());
        };
        let extended_attributes = ExtendedAttributes::read(&input).context("inspect", &input)?;
        let attributes = Attributes::from_metadata(&metadata);
        apply_open_attributes(twin, &attributes, Some(&extended_attributes))
            .context("change", twin)?;
        match twin.metadata().context("inspect", twin)?.gid() == metadata.gid() {
            true => Ok(()),
            false => remove_permissions(twin, libc::S_IRWXG),
        }
    }
}
