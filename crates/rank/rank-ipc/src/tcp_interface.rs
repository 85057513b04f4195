//! Open MPI drops its TCP transport if it has both an included and an excluded interface, whatever their sources.
//! So the agent's default for the first applies only without the second.

use std::ffi::OsString;
use std::path::{Path, PathBuf};

pub const INCLUSION_VARIABLE: &str = "OMPI_MCA_btl_tcp_if_include";
/// The value of [`INCLUSION_VARIABLE`], if that is the agent's default.
pub const DEFAULT_INCLUSION_VARIABLE: &str = "RESPARE_DEFAULT_TCP_INTERFACE";
const EXCLUSION_PARAMETER: &str = "btl_tcp_if_exclude";
const SITE_FILE_NAME: &str = "openmpi-mca-params.conf";

/// Returns whether the variables of `get_variable` or a parameter file exclude an interface. `library_path` is that
/// of Open MPI, if it is known.
pub fn has_exclusion(
    get_variable: impl Fn(&str) -> Option<OsString>,
    library_path: Option<&Path>,
) -> bool {
    let get_path = |name| get_variable(name).map(PathBuf::from);
    let installation_directory = || {
        let prefix = library_path?
            .ancestors()
            .find(|it| it.ends_with("lib") || it.ends_with("lib64"))?
            .parent()?;
        Some(if prefix == "/" || prefix == "/usr" {
            "/etc/openmpi".into()
        } else {
            prefix.join("etc")
        })
    };
    let paths = match get_variable("OMPI_MCA_mca_base_param_files") {
        Some(list) => list.to_string_lossy().split([',', ':']).map(PathBuf::from).collect(),
        None => {
            let user_path = get_path("HOME").map(|home| home.join(".openmpi/mca-params.conf"));
            let site_directory = get_path("OPAL_SYSCONFDIR")
                .or_else(|| Some(get_path("OPAL_PREFIX")?.join("etc")))
                .or_else(installation_directory);
            Vec::from_iter(
                user_path.into_iter().chain(site_directory.map(|it| it.join(SITE_FILE_NAME))),
            )
        }
    };
    let is_exclusion =
        |line: &str| line.split_once('=').is_some_and(|it| it.0.trim() == EXCLUSION_PARAMETER);
    // Open MPI also skips a file that it cannot read.
    let mut texts = paths.iter().flat_map(std::fs::read);
    get_variable(&format!("OMPI_MCA_{EXCLUSION_PARAMETER}")).is_some()
        || texts.any(|text| String::from_utf8_lossy(&text).lines().any(is_exclusion))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn finds_an_exclusion_in_the_file_of_the_installation() {
        let prefix = tempfile::tempdir().unwrap();
        std::fs::create_dir(prefix.path().join("etc")).unwrap();
        let library_path = prefix.path().join("lib/libmpi.so.40");
        for (text, expected) in
            [("# btl_tcp_if_exclude = lo\n", false), ("a=b\n btl_tcp_if_exclude=lo\n", true)]
        {
            std::fs::write(prefix.path().join("etc").join(SITE_FILE_NAME), text).unwrap();
            assert_eq!(has_exclusion(|_| None, Some(&library_path)), expected, "{text}");
        }
    }
}
