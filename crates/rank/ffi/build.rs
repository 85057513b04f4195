fn main() {
    // Without a soname, a program that is linked by path records that path.
    println!("cargo::rustc-link-arg-cdylib=-Wl,-soname,librespare.so");
    println!("cargo::rerun-if-changed=build.rs");
}
