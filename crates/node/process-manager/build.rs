//! Compiles the libraries that are preloaded into MPI ranks; the crate embeds them.

fn main() {
    println!("cargo::rerun-if-changed=preload");
    let output_directory = std::env::var("OUT_DIR").expect("cargo sets OUT_DIR");
    for name in ["segments", "yield"] {
        let (source, library) =
            (format!("preload/{name}.c"), format!("{output_directory}/{name}.so"));
        let mut command = cc::Build::new().get_compiler().to_command();
        let status = command.args(["-shared", "-s", &source, "-ldl", "-o", &library]).status();
        assert!(status.expect("cannot run the C compiler").success(), "{source} does not compile");
    }
}
