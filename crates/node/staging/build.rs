//! Compiles the libraries of which a rank preloads one; `service.rs` embeds them.

use std::path::PathBuf;

const SOURCES: &[&str] = &[
    "preload/appends.c",
    "preload/attributes.c",
    "preload/call_sites.c",
    "preload/children.c",
    "preload/code_files.c",
    "preload/file_locks.c",
    "preload/filter.c",
    "preload/filter_signal.c",
    "preload/forward.c",
    "preload/generated_code.c",
    "preload/identity.c",
    "preload/inline_calls.c",
    "preload/lease.c",
    "preload/libc_entries.c",
    "preload/libraries.c",
    "preload/listings.c",
    "preload/mappings.c",
    "preload/foreign_memory.c",
    "preload/object_initialization.c",
    "preload/process_links.c",
    "preload/programs.c",
    "preload/reads.c",
    "preload/system_calls.c",
    "preload/tree_walk.c",
    "preload/wrappers.c",
    "preload/write_order.c",
    "preload/writes.c",
];

fn main() {
    println!("cargo::rerun-if-changed=preload");
    compile_library("preload.so", SOURCES);
    compile_library("unstaged.so", &["preload/identity.c", "preload/object_initialization.c"]);
    let audit_arguments =
        ["-nostdlib", "-ffreestanding", "-fno-stack-protector", "preload/loader_audit.c"];
    compile_library("loader_audit.so", &audit_arguments);
}

fn compile_library(name: &str, sources: &[&str]) {
    let output_directory = PathBuf::from(std::env::var_os("OUT_DIR").expect("cargo sets OUT_DIR"));
    let mut command =
        cc::Build::new().std("gnu11").opt_level(2).debug(false).get_compiler().to_command();
    command.args(["-shared", "-s", "-D_GNU_SOURCE", "-U_FORTIFY_SOURCE"]).args(sources);
    command.arg("-o").arg(output_directory.join(name)).arg("-ldl");
    let status = command.status().expect("cannot run the C compiler");
    assert!(status.success(), "compiling {sources:?} ended with {status}");
}
