//! The program that the upper half starts under a second dynamic loader.
//!
//! It has no Rust `main`, whose runtime would replace the application's signal handlers.

#![no_main]

#[cfg(target_arch = "x86_64")]
#[used]
#[unsafe(link_section = ".preinit_array")]
static REDIRECT_HEAP: extern "C" fn() = respare_lower_half::redirect_heap;

#[unsafe(no_mangle)]
extern "C" fn main() -> std::ffi::c_int {
    #[cfg(target_arch = "x86_64")]
    if let Some(address) = std::env::args().nth(1).and_then(|argument| argument.parse().ok()) {
        // SAFETY: only the upper half runs this program with an argument.
        unsafe { respare_lower_half::start_runtime(address) }
    }
    #[cfg(target_arch = "x86_64")]
    respare_lower_half::run_tree_manager();
    eprintln!("this program is a part of respare, which starts it");
    2
}
