//! The properties of a host that an image depends on. Hosts of one job must agree on them.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{self, Read};
use std::path::{Path, PathBuf};

use procfs::{CpuInfo, Current};
use respare_coding::compute_checksum;
use rustix::process::{Resource, getrlimit};

/// How the flags start by which glibc and other libraries choose their code.
const FEATURE_PREFIXES: [&str; 24] = [
    "abm",
    "adx",
    "aes",
    "amx",
    "apx",
    "avx",
    "bmi",
    "clflushopt",
    "clwb",
    "f16c",
    "fma",
    "gfni",
    "movbe",
    "movdir",
    "pclmul",
    "popcnt",
    "rdrand",
    "rdseed",
    "rtm",
    "sha",
    "sse",
    "ssse",
    "vaes",
    "vpclmul",
];
/// These decide the format of a suspended thread's registers.
const STATE_FEATURES: [&str; 3] = ["xsave", "xsavec", "ospke"];
/// Holds a library's program headers and build id.
const LIBRARY_PREFIX_BYTES: u64 = 4096;

/// Returns the properties by name, for a program that loads `libraries`.
pub fn describe_host(libraries: &[PathBuf]) -> io::Result<BTreeMap<String, String>> {
    let cpus = CpuInfo::current().map_err(io::Error::other)?;
    let mut features = cpus.flags(0).unwrap_or_default();
    features.retain(|flag| {
        STATE_FEATURES.contains(flag)
            || FEATURE_PREFIXES.iter().any(|start| flag.starts_with(start))
    });
    let stack_limit = getrlimit(Resource::Stack).current;
    let builds = libraries.iter().map(|path| describe_library(path));
    Ok(BTreeMap::from([
        ("CPU features".into(), features.join(" ")),
        ("stack limit".into(), stack_limit.map_or("unlimited".into(), |bytes| bytes.to_string())),
        ("library builds".into(), builds.collect::<io::Result<Vec<_>>>()?.join(" ")),
    ]))
}

fn describe_library(path: &Path) -> io::Result<String> {
    let file = File::open(path)?;
    let mut bytes = file.metadata()?.len().to_le_bytes().to_vec();
    file.take(LIBRARY_PREFIX_BYTES).read_to_end(&mut bytes)?;
    Ok(format!("{}@{:08x}", path.display(), compute_checksum(&bytes) as u32))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn another_build_of_a_library_changes_only_its_property() {
        let library = tempfile::NamedTempFile::new().unwrap();
        let describe_build = |content: &str| {
            std::fs::write(&library, content).unwrap();
            describe_host(&[library.path().into()]).unwrap()
        };
        let (first, second) = (describe_build("first"), describe_build("other"));
        let names: Vec<_> = first.keys().filter(|name| first[*name] != second[*name]).collect();
        assert_eq!(names, ["library builds"]);
        assert!(!cfg!(target_arch = "x86_64") || first["CPU features"].contains("sse2"));
    }
}
