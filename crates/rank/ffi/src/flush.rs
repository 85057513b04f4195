//! Flushes the program's buffered output at a cut.

use std::ptr::fn_addr_eq;
use std::sync::Mutex;

static FUNCTIONS: Mutex<Vec<extern "C" fn()>> = Mutex::new(Vec::new());

pub(crate) fn add_function(function: extern "C" fn()) {
    let mut functions = FUNCTIONS.lock().unwrap();
    if !functions.iter().any(|other| fn_addr_eq(*other, function)) {
        functions.push(function);
    }
}

pub(crate) fn flush_output() {
    let functions = FUNCTIONS.lock().unwrap().clone();
    functions.into_iter().for_each(|function| function());
    respare_output_client::flush_all_streams();
}
