//! Restores a descriptor or a mapping of an output that another process has moved, removed or replaced.
//!
//! An image refers to such a file by the path of its working copy, which a new generation would make from the
//! published file. The restore gets a nameless copy of the earlier generation's working copy instead. No write
//! to that copy can reach the moved file, so one ends the job.
//!
//! ```text
//! moved-outputs/KEY-G      a marker with the path of the copy that stands for a name of generation G
//! sealed/content-X.moved   a marker with REVISION/NAME, those of the copy `sealed/content-X`
//! ```

use std::path::{Path, PathBuf};

use respare_output_client::open_files::{convert_staged_name, parse_path};
use respare_publisher::attributes::copy_file;
use respare_publisher::directory::{
    find_metadata, list_directory, list_generations, read_marker, remove_file_if_present,
    report_damage,
};
use respare_publisher::error::{IoContext, OutputError, Result};
use respare_publisher::name::OutputName;
use respare_publisher::record::OutputRecord;
use respare_publisher::revision::Revision;

use crate::sealer::generate_sealed_name;
use crate::workspace::Workspace;

const MARKERS_DIRECTORY: &str = "moved-outputs";
const REVISION_EXTENSION: &str = "moved";

impl Workspace {
    fn get_moved_marker_path(&self, name: &OutputName, generation: u64) -> PathBuf {
        let file_name = format!("{}-{generation}", name.compute_key());
        self.directory.staging.join(MARKERS_DIRECTORY).join(file_name)
    }

    /// Returns the copy that stands for `path`, if that is an earlier generation's working copy whose name has
    /// been lost. Fails with [`OutputError::Frozen`] if the call `must_wait`.
    pub fn find_moved_file(&self, path: &[u8], must_wait: bool) -> Result<Option<PathBuf>> {
        let file = parse_path(path, None, false).filter(|_| self.parse_held_path(path).is_none());
        match file.and_then(|file| Some((OutputName::from_path(&file.name)?, file.generation))) {
            Some(_) if must_wait => Err(OutputError::Frozen),
            Some((name, generation)) => read_marker(&self.get_moved_marker_path(&name, generation)),
            None => Ok(None),
        }
    }

    /// Copies the held files of `record`, that of the resumed epoch, which have lost their names. Call it before
    /// the round after which earlier generations are removed.
    pub fn copy_moved_files(&self, record: &OutputRecord) -> Result<()> {
        if record.held_names.is_empty() {
            return Ok(());
        }
        let generations = list_generations(&self.directory.staging)?.into_iter();
        let workspaces = Vec::from_iter(
            generations
                .filter(|(generation, path)| *generation >= record.generation && *path != self.root)
                .map(|(generation, _)| self.derive(generation)),
        );
        for name in &record.held_names {
            let marker = self.get_moved_marker_path(name, record.generation.0);
            // A repeated initialization opens its files again, and has its own rules for a replaced one.
            if read_marker(&marker)?.is_none()
                && !(self.initialization.is_repeating && self.find_lower(name)?.is_some())
            {
                self.copy_moved_file(name, &workspaces, &marker)?;
            }
        }
        Ok(())
    }

    /// Creates `marker` if `name` no longer has the file of its working copies in `workspaces`, the generation that
    /// has saved the resumed epoch and later ones. Fails if the program has written to that file since the epoch.
    fn copy_moved_file(
        &self,
        name: &OutputName,
        workspaces: &[Workspace],
        marker: &Path,
    ) -> Result<()> {
        let mut is_written = false;
        for workspace in workspaces {
            if !workspace.has_lost_name(name)? {
                continue;
            }
            is_written = true;
            let Some(source) = workspace.find_unchanged_copy(name)? else { continue };
            let (_, path) = generate_sealed_name(self, &source.path)?;
            self.directory.create_staging_parents(&path)?;
            let copy = copy_file(&source.path, &path).and_then(|file| {
                file.sync_all()?;
                file.metadata()
            });
            let revision = Revision::from_metadata(&copy.context("copy", &source.path)?);
            // A rank of that generation can still be running.
            if workspace.find_unchanged_copy(name)?.is_none() {
                remove_file_if_present(&path)?;
                continue;
            }
            let value = Path::new(&revision.format()).join(name.to_staged_path());
            self.create_marker(&path.with_extension(REVISION_EXTENSION), value)?;
            return self.create_marker(marker, path);
        }
        match is_written && !self.initialization.is_repeating {
            true => Err(self.report_write_to_moved_file(name)),
            false => Ok(()),
        }
    }

    /// Fails if a rank has written to a copy from [`Self::find_moved_file`].
    pub fn check_moved_files(&self) -> Result<()> {
        for marker in list_directory(&self.directory.staging.join(MARKERS_DIRECTORY))? {
            let path = read_marker(&marker)?.unwrap_or_default();
            let value = read_marker(&path.with_extension(REVISION_EXTENSION))?.unwrap_or_default();
            let mut components = value.iter();
            let revision = components.next().and_then(|text| Revision::parse(text.to_str()?));
            if !revision.zip(find_metadata(&path)?).is_some_and(|(old, file)| old.matches(&file)) {
                let name = OutputName::from_path(&convert_staged_name(components.as_path()));
                return Err(self.report_write_to_moved_file(&name.unwrap_or_default()));
            }
        }
        Ok(())
    }

    pub fn report_write_to_moved_file(&self, name: &OutputName) -> OutputError {
        let reason = "it was moved, removed, replaced or emptied while a rank held it open, and the program has \
                      written to it since; do that only while the program has it closed";
        report_damage(&self.directory.get_published_path(name), reason)
    }
}
