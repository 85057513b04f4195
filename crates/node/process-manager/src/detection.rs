//! Decides from a program's shared libraries which process management interface it needs.

use std::ffi::OsStr;
use std::fs::File;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::str::FromStr;

use derive_more::Display;
use elf::ElfStream;
use elf::abi::PT_INTERP;
use elf::endian::AnyEndian;
use serde::{Deserialize, Serialize};

use crate::applications::Application;
use crate::pmi::intel::describe_processor;

const PMIX_LIBRARY_NAME: &str = "libpmix.so.2";
/// The plugin of Open MPI 4 that contains its bundled PMIx.
const BUNDLED_PMIX_LIBRARY_NAME: &str = "mca_pmix_pmix3x.so";
/// Overrides the path of the PMIx library that agents load.
pub(crate) const PMIX_LIBRARY_VARIABLE: &str = "RESPARE_PMIX_LIBRARY";

/// The process management interface through which ranks find each other.
#[derive(Clone, Copy, Debug, Default, Display, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
#[display(rename_all = "lowercase")]
pub enum MpiKind {
    /// Whichever interface the ranks use, if any.
    #[default]
    Auto,
    /// The program does not use MPI.
    None,
    /// PMI-1, for MPICH and its derivatives.
    Pmi,
    /// PMIx, for Open MPI.
    Pmix,
}

impl FromStr for MpiKind {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        [Self::Auto, Self::None, Self::Pmi, Self::Pmix]
            .into_iter()
            .find(|kind| kind.to_string().eq_ignore_ascii_case(text.trim()))
            .ok_or_else(|| "expected auto, none, pmi (MPICH family) or pmix (Open MPI)".to_owned())
    }
}

/// The requested way to start the program cannot work.
#[derive(Debug, thiserror::Error)]
pub enum SelectionError {
    #[error(
        "--mpi {requested} contradicts {program}, which links {library}: every rank would run as \
         a job of its own; use --mpi {detected} or omit the option"
    )]
    Contradiction { requested: MpiKind, detected: MpiKind, program: PathBuf, library: PathBuf },
    #[error(
        "{program} links {library}, which starts only under the site's launcher; set --mpi-launcher"
    )]
    LauncherRequired { program: PathBuf, library: PathBuf },
    #[error("one program links an MPI that needs {0}, another one that needs {1}; use one MPI")]
    MixedKinds(MpiKind, MpiKind),
    #[error("cannot read this host's CPUs from /proc/cpuinfo: {0}")]
    UnknownProcessor(std::io::Error),
}

/// How agents start the ranks of a program.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct MpiSettings {
    pub kind: MpiKind,
    /// The site's launcher as a shell command. If set, it is the process manager.
    pub launcher: Option<String>,
    /// The programs of the colon form. If it is empty, all ranks run the supervisor's program.
    pub applications: Vec<Application>,
    /// Whether all of `applications` have `MPI_APPNUM` 0, as under `srun --multi-prog`.
    pub is_multi_prog: bool,
    /// The network interface for MPI's TCP traffic. `None` lets MPI choose.
    pub interface: Option<String>,
    /// Whether a rank without an image may load librespare after `MPI_Init`.
    pub may_load_api_late: bool,
    /// The variables that describe the processor to Intel MPI. They decide the order of reductions, so
    /// they must be equal in every generation.
    pub processor_variables: Vec<(String, String)>,
    /// They come from the job state, and are no part of the program's description.
    #[serde(skip)]
    pub rank_localities: respare_types::locality::RankLocalities,
    /// The changes with which `launcher` runs, since it passes its environment on to the ranks.
    pub launcher_environment_changes: respare_types::environment::EnvironmentChanges,
    /// `None` if only a running rank can show which library it loads.
    pub(crate) pmix_library: Option<PathBuf>,
}

impl MpiSettings {
    /// Checks `requested` against the libraries of `program`, or detects the kind if it is `None`.
    /// A script, a static executable or a program that loads MPI later reveals nothing, so
    /// `requested` or [`MpiKind::Auto`] stands.
    pub fn select_for_program(
        program: &Path,
        requested: Option<MpiKind>,
        launcher: Option<String>,
    ) -> Result<Self, SelectionError> {
        let libraries = list_libraries(program).unwrap_or_default();
        let settings = Self::select_by_libraries(program, &libraries, requested, launcher)?;
        Ok(Self { processor_variables: Self::read_processor_variables()?, ..settings })
    }

    /// Returns the `processor_variables` for the CPUs that this thread may use.
    pub fn read_processor_variables() -> Result<Vec<(String, String)>, SelectionError> {
        describe_processor().map_err(SelectionError::UnknownProcessor)
    }

    fn select_by_libraries(
        program: &Path,
        libraries: &[PathBuf],
        requested: Option<MpiKind>,
        launcher: Option<String>,
    ) -> Result<Self, SelectionError> {
        let find_library = |prefixes: &[&str]| find_library(libraries, prefixes);
        let requested = requested.filter(|&kind| kind != MpiKind::Auto);
        let program = program.to_owned();
        if let (Some(library), None) = (find_library(&["libpals.so"]), &launcher) {
            return Err(SelectionError::LauncherRequired { program, library: library.clone() });
        }
        let open_mpi = find_library(&["libopen-pal.so"]);
        let mpich = find_library(&["libmpich.so", "libmpi.so.12", "libmpi.so.0"]);
        let pmix = find_library(&[PMIX_LIBRARY_NAME]);
        let detection = match (open_mpi, mpich, pmix) {
            (Some(library), _, _) => Some((MpiKind::Pmix, library)),
            // MPICH configured with --with-pmix.
            (None, Some(_), Some(library)) => Some((MpiKind::Pmix, library)),
            (None, Some(library), None) => Some((MpiKind::Pmi, library)),
            (None, None, _) => None,
        };
        if let (Some(requested), Some((detected, library)), None) =
            (requested, detection, &launcher)
            && requested != detected
        {
            let library = library.clone();
            return Err(SelectionError::Contradiction { requested, detected, program, library });
        }
        // Open MPI 4 loads libpmix from a plugin, so it is absent from `libraries`.
        let sibling = open_mpi.map(|library| library.with_file_name(PMIX_LIBRARY_NAME));
        let pmix_library = std::env::var_os(PMIX_LIBRARY_VARIABLE)
            .map(PathBuf::from)
            .or(pmix.cloned())
            .or(sibling.filter(|path| path.exists()));
        let kind = requested.or(detection.map(|(kind, _)| kind)).unwrap_or_default();
        Ok(Self { kind, launcher, pmix_library, ..Self::default() })
    }

    /// Adds what `other` has found out about another program of the job.
    pub fn merge_program(&mut self, other: Self) -> Result<(), SelectionError> {
        match (self.kind, other.kind) {
            (MpiKind::Auto, kind) => (self.kind, self.pmix_library) = (kind, other.pmix_library),
            (kind, other_kind) if other_kind != MpiKind::Auto && other_kind != kind => {
                return Err(SelectionError::MixedKinds(kind, other_kind));
            }
            _ => {}
        }
        Ok(())
    }

    /// Returns whether ranks need a process manager, because they may use MPI.
    pub fn is_enabled(&self) -> bool {
        self.kind != MpiKind::None || self.launcher.is_some()
    }

    /// Returns whether the ranks are known to use MPI before they start.
    pub(crate) fn is_required(&self) -> bool {
        matches!(self.kind, MpiKind::Pmi | MpiKind::Pmix) || self.launcher.is_some()
    }
}

fn find_library<'a>(libraries: &'a [PathBuf], prefixes: &[&str]) -> Option<&'a PathBuf> {
    libraries.iter().find(|path| {
        let name = path.file_name().unwrap_or_default().as_bytes();
        prefixes.iter().any(|prefix| name.starts_with(prefix.as_bytes()))
    })
}

/// Returns the PMIx library among the files that the ranks have mapped.
pub(crate) fn find_pmix_library(mapped_files: &[PathBuf]) -> Option<&PathBuf> {
    find_library(mapped_files, &["libpmix.so", BUNDLED_PMIX_LIBRARY_NAME])
}

/// Returns the direct and indirect dependencies of `program`, as its own dynamic loader resolves
/// them. The program does not run.
pub fn list_libraries(program: &Path) -> Option<Vec<PathBuf>> {
    // The loader expands $ORIGIN from the path that it is given.
    let program = which::which(program).ok()?.canonicalize().ok()?;
    let file = File::open(&program).ok()?;
    let elf = ElfStream::<AnyEndian, _>::open_stream(&file).ok()?;
    let segment = elf.segments().iter().find(|segment| segment.p_type == PT_INTERP)?;
    let mut loader = vec![0; segment.p_filesz.min(libc::PATH_MAX as u64) as usize];
    file.read_exact_at(&mut loader, segment.p_offset).ok()?;
    let loader = OsStr::from_bytes(loader.strip_suffix(&[0])?);
    let output = Command::new(loader).arg("--list").arg(&program).output().ok()?;
    let parse_line = |line: &str| Some(line.split_once(" => ")?.1.rsplit_once(" (0x")?.0.into());
    Some(String::from_utf8_lossy(&output.stdout).lines().filter_map(parse_line).collect())
}

#[cfg(test)]
mod tests {
    use super::*;

    fn select_kind(names: &[&str], requested: Option<MpiKind>) -> Result<MpiKind, String> {
        let libraries: Vec<_> = names.iter().map(|name| Path::new("/lib").join(name)).collect();
        MpiSettings::select_by_libraries(Path::new("model"), &libraries, requested, None)
            .map(|settings| settings.kind)
            .map_err(|error| error.to_string())
    }

    #[test]
    fn detects_each_family() {
        assert_eq!(select_kind(&["libc.so.6"], None), Ok(MpiKind::Auto));
        assert_eq!(select_kind(&["libmpi.so.0"], None), Ok(MpiKind::Pmi));
        assert_eq!(select_kind(&["libmpich.so.12"], None), Ok(MpiKind::Pmi));
        assert_eq!(select_kind(&["libmpi.so.12"], None), Ok(MpiKind::Pmi));
        assert_eq!(select_kind(&["libmpi.so.12", "libpmix.so.2"], None), Ok(MpiKind::Pmix));
        assert_eq!(select_kind(&["libmpi.so.40", "libopen-pal.so.80"], None), Ok(MpiKind::Pmix));
    }

    #[test]
    fn request_stands_unless_the_binary_contradicts_it() {
        assert_eq!(select_kind(&[], Some(MpiKind::Pmi)), Ok(MpiKind::Pmi));
        for requested in [MpiKind::None, MpiKind::Pmi] {
            let message = select_kind(&["libopen-pal.so.40"], Some(requested)).unwrap_err();
            assert!(message.contains("use --mpi pmix"), "{message}");
        }
        assert!(select_kind(&["libpals.so.0"], None).unwrap_err().contains("--mpi-launcher"));
    }

    #[test]
    fn lists_the_libraries_of_a_program_on_the_path() {
        let libraries = list_libraries(Path::new("sh")).unwrap();
        assert!(libraries.iter().any(|path| path.ends_with("libc.so.6")), "{libraries:?}");
    }

    #[test]
    fn parses_kinds_in_any_letter_case() {
        assert_eq!("PMIx".parse(), Ok(MpiKind::Pmix));
        assert!("pmi2".parse::<MpiKind>().is_err());
    }
}
