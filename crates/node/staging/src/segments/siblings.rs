//! Leads a path that the program derives from a segment's path to the same path beside its name.
//!
//! `PATH.idx` stands for `NAME.idx`, and `index.txt` in the directory of a segment for that file in
//! the directory of its name. A name that extends that of an `APPEND` is an `APPEND` itself: at once if
//! the path is shared, and else when `neighbors` adopts it.

use std::ffi::OsStr;
use std::os::unix::ffi::{OsStrExt, OsStringExt};
use std::path::{Path, PathBuf};

use respare_output_client::open_files::is_segment_path;
use respare_output_client::protocol::{PathCall, ProgramPath};
use respare_publisher::attributes::copy_file;
use respare_publisher::directory::{find_metadata, read_marker};
use respare_publisher::error::{IoContext, OutputError, Result, refuse};
use respare_publisher::name::OutputName;

use super::{ALIASES_SUFFIX, NAME_SUFFIX, SegmentName, get_name_suffix};
use crate::mpi_scratch_files::is_scratch_file_of_sibling;
use crate::workspace::Workspace;

/// A path in the directory of the segments of `name`.
struct DerivedPath {
    name: OutputName,
    path: PathBuf,
    kind: DerivedKind,
}

enum DerivedKind {
    Segment(SegmentName),
    /// Has the path for which it stands.
    Sibling(PathBuf),
    /// Stands for a segment of this other name.
    SiblingSegment(OutputName, SegmentName),
}

/// Returns the file name beside `name` for which `file_name` stands, unless it contains an `APPEND`.
fn convert_file_name(name: &OutputName, file_name: &OsStr) -> Option<PathBuf> {
    let text = file_name.to_str().unwrap_or_default();
    let mut starts = text.char_indices().map(|(start, _)| start);
    let Some((start, (segment, rest))) =
        starts.find_map(|start| Some((start, SegmentName::split_prefix(&text[start..])?)))
    else {
        return Some(file_name.into());
    };
    let full_name = name.as_path().file_name()?.to_str()?;
    let omitted_start = full_name.strip_suffix(&get_name_suffix(name))?;
    (!segment.is_append).then(|| format!("{}{omitted_start}{rest}", &text[..start]).into())
}

impl Workspace {
    fn get_alias_marker_path(&self, name: &OutputName, segment: SegmentName) -> PathBuf {
        self.get_segment_path(name, ALIASES_SUFFIX).join(segment.format(name))
    }

    fn classify_derived_path(
        &self,
        path: &ProgramPath,
        must_wait: bool,
    ) -> Result<Option<DerivedPath>> {
        let path = Path::new(OsStr::from_bytes(&path.base)).join(OsStr::from_bytes(&path.path));
        let Some(entry) = path.ancestors().find(|path| is_segment_path(path)) else {
            return Ok(None);
        };
        let mut components = entry.iter().rev();
        let Some((file_name, key)) = components.next().zip(components.next()) else {
            return Ok(None);
        };
        if must_wait {
            return Err(OutputError::Frozen);
        }
        let mut marker = entry.parent().unwrap_or(entry).as_os_str().to_owned();
        marker.push(NAME_SUFFIX);
        let name = match read_marker(marker.as_ref())? {
            None => read_marker(&self.get_early_marker_path(key))?,
            name => name,
        };
        let Some(name) = name.as_deref().and_then(OutputName::from_path) else { return Ok(None) };
        let name_path = self.directory.root.join(name.as_path());
        let kind = if let Some((segment, "")) = SegmentName::parse(&name, entry) {
            match find_metadata(&self.get_alias_marker_path(&name, segment))? {
                _ if entry != path => return Ok(None),
                Some(_) => DerivedKind::Sibling(name_path),
                None => DerivedKind::Segment(segment),
            }
        } else if let Some((segment, extension)) = SegmentName::parse(&name, entry)
            && segment.is_append
            && entry == path
            && self.segment_states.get(&name).is_some_and(|state| state.writer.is_none())
            && !is_scratch_file_of_sibling(entry)
        {
            let mut sibling = name.as_path().as_os_str().to_owned();
            sibling.push(extension);
            let Some(sibling) = OutputName::from_path(sibling.as_ref()) else { return Ok(None) };
            DerivedKind::SiblingSegment(sibling, segment)
        } else if let Some(file_name) = convert_file_name(&name, file_name)
            && !is_scratch_file_of_sibling(entry)
            && (file_name == Path::new("..") || find_metadata(entry)?.is_none())
        {
            let mut sibling = name_path.with_file_name(file_name).into_os_string();
            sibling
                .push(OsStr::from_bytes(&path.as_os_str().as_bytes()[entry.as_os_str().len()..]));
            DerivedKind::Sibling(sibling.into())
        } else {
            return Ok(None);
        };
        Ok(Some(DerivedPath { name, path, kind }))
    }

    /// Returns the call that replaces `call`, if that uses a sibling of a segment, or a path from
    /// before a cut.
    pub fn redirect_output_path(
        &mut self,
        call: &PathCall,
        must_wait: bool,
    ) -> Result<Option<PathCall>> {
        if !must_wait {
            self.convert_new_links()?;
        }
        let new_call = self.redirect_derived_paths(call, must_wait)?;
        self.note_link_creation(new_call.as_ref().unwrap_or(call));
        Ok(new_call)
    }

    fn redirect_derived_paths(
        &mut self,
        call: &PathCall,
        must_wait: bool,
    ) -> Result<Option<PathCall>> {
        let source = match call {
            PathCall::Rename { source, .. } | PathCall::Link { source, .. } => {
                self.classify_derived_path(source, must_wait)?
            }
            _ => None,
        };
        let paths = [self.classify_derived_path(call.get_path().0, must_wait)?, source];
        if paths.iter().flatten().all(|path| matches!(path.kind, DerivedKind::Segment(_))) {
            return self.redirect_early_path(call, must_wait);
        }
        if let [Some(DerivedPath { kind: DerivedKind::Segment(segment), .. }), Some(source)] =
            &paths
            && let DerivedKind::Sibling(sibling) = &source.kind
            && segment.is_append
        {
            // The kernel then moves the copy onto the segment.
            let name = OutputName::from_path(
                sibling.strip_prefix(&self.directory.root).unwrap_or(sibling),
            );
            let name = name.ok_or(refuse(libc::EXDEV))?;
            let entry = self.find_entry(&name)?.ok_or(refuse(libc::ENOENT))?;
            copy_file(&entry.path, &source.path).context("copy", &entry.path)?;
            self.remove_entry(&name, false)?;
            return Ok(None);
        }
        let mut new_call = call.clone();
        for (program_path, derived) in new_call.iterate_paths_mut().zip(paths) {
            let new_path = match derived {
                Some(DerivedPath { kind: DerivedKind::Sibling(path), .. }) => path,
                Some(DerivedPath { kind: DerivedKind::SiblingSegment(name, segment), .. }) => {
                    let may_create = match call {
                        PathCall::Open { flags, .. } => *flags as i32 & libc::O_CREAT != 0,
                        call => matches!(call, PathCall::Rename { .. } | PathCall::Link { .. }),
                    };
                    if may_create {
                        self.record_output_change(&name, segment.get_mode())?;
                        self.prepare_segment(&name, segment)?;
                    }
                    self.get_segment_path(&name, "").join(segment.format(&name))
                }
                // A sibling replaces the segment or takes its file, so from now on it is its name.
                Some(DerivedPath { name, kind: DerivedKind::Segment(segment), .. })
                    if !segment.is_append =>
                {
                    self.create_marker(
                        &self.get_alias_marker_path(&name, segment),
                        name.as_path(),
                    )?;
                    self.note_folded_segment(&name, segment)?;
                    self.directory.root.join(name.as_path())
                }
                _ => continue,
            };
            let path = new_path.into_os_string().into_vec();
            *program_path = ProgramPath { base: Vec::new(), base_descriptor: None, path };
        }
        Ok(Some(new_call))
    }
}
