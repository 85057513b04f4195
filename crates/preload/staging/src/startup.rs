//! The constructor and the destructor.

use core::ffi::c_int;

use respare_interpose::SavedErrno;

use crate::environment::{StringList, has_agent};
use crate::{
    call_state, code_files, deferred_errors, descriptors, filter, libraries, mappings, reads,
    writes,
};

#[used]
#[unsafe(link_section = ".init_array")]
static CONSTRUCTOR: extern "C" fn(c_int, StringList) = start_process;

#[used]
#[unsafe(link_section = ".fini_array")]
static DESTRUCTOR: extern "C" fn() = finish_process;

/// glibc passes the arguments of `main` to constructors.
extern "C" fn start_process(_argument_count: c_int, arguments: StringList) {
    let _errno = SavedErrno::save();
    code_files::report_program(arguments);
    filter::finish_setup();
    has_agent();
    libraries::check_dependencies();
    call_state::register_fork_handler();
    call_state::find_single_threaded_flag();
    reads::start_watching();
    writes::start_logging();
}

extern "C" fn finish_process() {
    deferred_errors::begin_exit();
    descriptors::report_open_files();
    mappings::check_read_only_mappings();
    libraries::check_dependencies();
}
