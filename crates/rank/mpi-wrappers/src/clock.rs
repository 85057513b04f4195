//! `MPI_Wtime`, which continues after a restore from where it was saved.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use respare_image::{CriticalSection, call_lower};

use crate::call::Call;
use crate::function::Function;

/// Both hold the bits of a number of seconds.
static OFFSET: AtomicU64 = AtomicU64::new(0);
static SAVED_TIME: AtomicU64 = AtomicU64::new(0);

fn call_real_clock(function: Function) -> f64 {
    // SAFETY: `MPI_Wtime` and `MPI_Wtick` have this type.
    unsafe {
        call_lower(|| {
            std::mem::transmute::<usize, extern "C" fn() -> f64>(function.get_lower_address())()
        })
    }
}

fn read_seconds() -> f64 {
    let _section = CriticalSection::enter();
    call_real_clock(Function::Wtime) + f64::from_bits(OFFSET.load(Relaxed))
}

pub fn read_clock() -> Duration {
    Duration::try_from_secs_f64(read_seconds()).unwrap_or_default()
}

pub fn get_time(_: Call) -> f64 {
    read_seconds()
}

pub fn get_resolution(_: Call) -> f64 {
    call_real_clock(Function::Wtick)
}

pub fn save_clock() {
    SAVED_TIME.store(read_seconds().to_bits(), Relaxed);
}

pub fn restore_clock() {
    let offset = f64::from_bits(SAVED_TIME.load(Relaxed)) - call_real_clock(Function::Wtime);
    OFFSET.store(offset.next_up().to_bits(), Relaxed);
}
