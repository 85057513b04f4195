//! The process-wide session, and the conversion of errors and panics to error codes.

use std::cell::RefCell;
use std::ffi::{CString, c_char, c_int};
use std::io::Write;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Mutex;
use std::sync::atomic::{AtomicU32, Ordering};

use rank_library::raw::Session;
use rank_library::{Error, Result};

const ERROR_USAGE: c_int = -1;
const ERROR_MISMATCH: c_int = -2;
const ERROR_SYSTEM: c_int = -3;
const ERROR_INTERNAL: c_int = -4;

/// Programs often ignore error codes, so this many errors are also written to stderr.
const MAX_PRINTED_ERROR_COUNT: u32 = 10;

pub(crate) enum Lifecycle {
    Uninitialized,
    Active(Box<Session>),
    Finalized,
}

impl Lifecycle {
    fn create_inactive_error(&self) -> Error {
        Error::Usage(match self {
            Self::Finalized => "respare_finalize has already been called".into(),
            _ => "call respare_init first".into(),
        })
    }

    pub fn take_session(&mut self) -> Result<Session> {
        match std::mem::replace(self, Self::Finalized) {
            Self::Active(session) => Ok(*session),
            previous => {
                *self = previous;
                Err(self.create_inactive_error())
            }
        }
    }
}

static LIFECYCLE: Mutex<Lifecycle> = Mutex::new(Lifecycle::Uninitialized);
static ERROR_COUNT: AtomicU32 = AtomicU32::new(0);

thread_local! {
    static ERROR_MESSAGE: RefCell<CString> = RefCell::default();
}

/// Returns this thread's last error message, which stays valid until its next error.
pub(crate) fn get_error_message() -> *const c_char {
    ERROR_MESSAGE.try_with(|message| message.borrow().as_ptr()).unwrap_or(c"".as_ptr())
}

#[cold]
fn record_error(function_name: &str, reason: &str) {
    let message = format!("{function_name}: {reason}").replace('\0', "\\0");
    if ERROR_COUNT.fetch_add(1, Ordering::Relaxed) < MAX_PRINTED_ERROR_COUNT {
        let _ = std::io::stderr().write_all(format!("{message}\n").as_bytes());
    }
    // The thread-local variable no longer exists in an exit handler.
    let _ = ERROR_MESSAGE.try_with(|cell| cell.replace(CString::new(message).unwrap_or_default()));
}

/// Runs the body of the C function `function_name`.
#[inline]
pub(crate) fn catch_errors(function_name: &str, body: impl FnOnce() -> Result<c_int>) -> c_int {
    match catch_unwind(AssertUnwindSafe(body)) {
        Ok(Ok(value)) => value,
        Ok(Err(error)) => {
            record_error(function_name, &error.to_string());
            match error {
                Error::Usage(_) => ERROR_USAGE,
                Error::Mismatch(_) => ERROR_MISMATCH,
                _ => ERROR_SYSTEM,
            }
        }
        Err(_) => {
            record_error(function_name, "internal error; stderr has the panic message");
            ERROR_INTERNAL
        }
    }
}

/// After a panic the session may be inconsistent, so every later call fails too.
#[inline]
pub(crate) fn with_lifecycle(
    function_name: &str,
    body: impl FnOnce(&mut Lifecycle) -> Result<c_int>,
) -> c_int {
    match LIFECYCLE.lock() {
        Ok(mut lifecycle) => catch_errors(function_name, move || body(&mut lifecycle)),
        Err(_) => {
            record_error(function_name, "an earlier call failed with an internal error");
            ERROR_INTERNAL
        }
    }
}

#[inline]
pub(crate) fn with_session(
    function_name: &str,
    body: impl FnOnce(&mut Session) -> Result<c_int>,
) -> c_int {
    with_lifecycle(function_name, |lifecycle| match lifecycle {
        Lifecycle::Active(session) => body(session),
        _ => Err(lifecycle.create_inactive_error()),
    })
}
