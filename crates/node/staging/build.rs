//! Builds the libraries of which a rank preloads one; `service.rs` embeds them.

use respare_preload_build::Library;

const C_FILES: [&str; 3] =
    ["staging/c/support.c", "staging/c/image_functions.c", "staging/c/object_initialization.c"];

fn main() {
    let package = "respare-staging-preload";
    Library { compiler_arguments: &C_FILES, ..Library::new(package) }.build("preload");
    let cargo_arguments = &["--no-default-features"];
    Library { package, cargo_arguments, compiler_arguments: &C_FILES[1..] }.build("unstaged");
    let compiler_arguments = &["-nostdlib", "-Wl,-z,defs"];
    Library { compiler_arguments, ..Library::new("respare-loader-audit") }.build("loader_audit");
}
