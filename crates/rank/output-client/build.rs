//! Compiles the input monitor, which the agent embeds and preloads into ranks.

use std::path::PathBuf;

const SOURCES: [&str; 2] = ["monitor/descriptors.c", "monitor/libraries.c"];

fn main() {
    println!("cargo::rerun-if-changed=monitor");
    let output_directory = PathBuf::from(std::env::var_os("OUT_DIR").expect("cargo sets OUT_DIR"));
    let mut command =
        cc::Build::new().std("gnu11").opt_level(2).debug(false).get_compiler().to_command();
    command.args(["-shared", "-s", "-D_GNU_SOURCE", "-U_FORTIFY_SOURCE"]).args(SOURCES);
    command.arg("-o").arg(output_directory.join("monitor.so")).arg("-ldl");
    let status = command.status().expect("cannot run the C compiler");
    assert!(status.success(), "compiling {SOURCES:?} ended with {status}");
}
