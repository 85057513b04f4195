//! `include/respare.h` declares exactly the functions that the library exports, with their types.

use std::collections::BTreeSet;
use std::path::Path;
use std::process::Command;

/// Only the Fortran module calls these.
const FORTRAN_PREFIX: &str = "respare_fortran_";

fn list_function_names(source: &str) -> BTreeSet<&str> {
    let prefixes = source.match_indices('(').map(|(offset, _)| &source[..offset]);
    let names = prefixes.filter_map(|prefix| prefix.rsplit([' ', '*', '\n']).next());
    names.filter(|name| name.starts_with("respare_") && !name.starts_with(FORTRAN_PREFIX)).collect()
}

#[test]
fn header_matches_the_prototypes_that_cbindgen_generates() {
    let package = Path::new(env!("CARGO_MANIFEST_DIR"));
    let config = cbindgen::Config {
        language: cbindgen::Language::C,
        documentation: false,
        usize_is_size_t: true,
        ..cbindgen::Config::default()
    };
    let builder = cbindgen::Builder::new().with_config(config).with_src(package.join("src/lib.rs"));
    let mut generated = Vec::new();
    builder.generate().unwrap().write(&mut generated);
    let generated = String::from_utf8(generated).unwrap();
    let header = std::fs::read_to_string(package.join("../../../include/respare.h")).unwrap();
    assert_eq!(list_function_names(&header), list_function_names(&generated));

    // A C compiler rejects two declarations of one function with different types.
    let prototypes =
        generated.split_inclusive(';').filter(|text| !list_function_names(text).is_empty());
    let source = tempfile::Builder::new().suffix(".c").tempfile().unwrap();
    std::fs::write(&source, header + &prototypes.collect::<String>()).unwrap();
    let output =
        Command::new("cc").args(["-fsyntax-only", "-Werror"]).arg(source.path()).output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
}
