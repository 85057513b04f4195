//! The tile registers of Intel AMX.
//!
//! Linux grants them to a process on request, and enlarges a thread's register buffer and signal
//! frames at its first use of them. A new process has neither. `sigreturn` from a frame that is
//! larger than the thread's buffer restores only the x87 and SSE registers, and clears the others
//! without an error. So each restored thread uses the tiles once before it leaves its handler.
//!
//! Nothing relies on that alone. The first cut of a process with the permission tries these steps on a
//! new thread, and a restore compares the permission and the registers with the saved ones.

use std::sync::OnceLock;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use respare_image_abi::signal_action::replace_signal_mask;
use respare_image_abi::system_call::invoke;

use crate::register_area::{
    AVX, RegisterArea, TILE_CONFIGURATION, TILE_DATA, get_enabled_area_bytes,
};
use crate::signal_frame::find_lost_component_of;

const ARCH_GET_XCOMP_PERM: usize = 0x1022;
const ARCH_REQ_XCOMP_PERM: usize = 0x1023;
const TILE_MASK: u32 = 1 << TILE_CONFIGURATION | 1 << TILE_DATA;

/// Whether the process could use the tiles at the latest cut.
static IS_PERMITTED: AtomicBool = AtomicBool::new(false);
/// Whether a new thread has got its tiles from a signal frame.
static IS_RESTORABLE: OnceLock<bool> = OnceLock::new();

fn has_permission() -> bool {
    let mut permitted_mask = 0u64;
    // SAFETY: the kernel writes only to `permitted_mask`. Before Linux 5.16 the call fails.
    unsafe {
        invoke(libc::SYS_arch_prctl, [ARCH_GET_XCOMP_PERM, &raw mut permitted_mask as usize])
    };
    permitted_mask >> TILE_DATA & 1 == 1
}

/// Returns whether a new thread that calls `prepare_thread` gets the components of `component_mask` from
/// a frame of `area_bytes`, or `None` if no thread can start.
fn try_restore(component_mask: u32, area_bytes: usize, prepare_thread: fn()) -> Option<bool> {
    // The thread inherits the mask.
    let previous_mask = replace_signal_mask(u64::MAX);
    let thread = std::thread::Builder::new().spawn(move || {
        replace_signal_mask(u64::MAX);
        let area = RegisterArea::create_with_pattern(component_mask);
        prepare_thread();
        find_lost_component_of(area, area_bytes).is_none()
    });
    replace_signal_mask(previous_mask);
    thread.ok()?.join().ok()
}

fn use_tiles() {
    RegisterArea::use_components(1 << TILE_DATA);
}

/// Tests the restore of tiles once, if the process may use them. No thread may be suspended.
pub(crate) fn verify_restore() {
    if IS_RESTORABLE.get().is_none()
        && has_permission()
        && let Some(is_restorable) =
            try_restore(1 << AVX | TILE_MASK, get_enabled_area_bytes(), use_tiles)
    {
        IS_RESTORABLE.get_or_init(|| is_restorable);
    }
}

/// Records the permission, and returns the tiles of the calling thread if the process has it. The
/// other threads must be suspended; the kernel has saved their tiles in their signal frames. An
/// error completes "rank N ...", and tells whether it is transient.
pub(crate) fn capture_tiles() -> Result<Option<RegisterArea>, (&'static str, bool)> {
    let is_permitted = has_permission();
    IS_PERMITTED.store(is_permitted, Relaxed);
    match IS_RESTORABLE.get() {
        _ if !is_permitted => Ok(None),
        None => Err(("uses Intel AMX, and has started no thread to test its restore", true)),
        Some(false) => Err(("uses Intel AMX, whose registers this kernel does not restore", false)),
        Some(true) => {
            let mut area = RegisterArea::create(TILE_MASK);
            area.save_registers();
            Ok(Some(area))
        }
    }
}

/// Requests the permission that the saved process had, and returns `false` if it is missing then. It
/// uses no thread-local storage.
pub(crate) fn restore_permission() -> bool {
    if !IS_PERMITTED.load(Relaxed) {
        return true;
    }
    let no_stack = libc::stack_t { ss_sp: 0 as _, ss_flags: libc::SS_DISABLE, ss_size: 0 };
    // SAFETY: the kernel only reads `no_stack`.
    unsafe {
        // The kernel refuses the request while a thread has a small alternate stack. The thread
        // gets its saved one afterwards.
        invoke(libc::SYS_sigaltstack, [&raw const no_stack as usize, 0]);
        invoke(libc::SYS_arch_prctl, [ARCH_REQ_XCOMP_PERM, TILE_DATA as usize]);
    }
    has_permission()
}

/// Makes the kernel accept signal frames with tiles from the calling thread, which is restored.
pub(crate) fn enable_tiles() {
    if IS_PERMITTED.load(Relaxed) {
        use_tiles();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn trial_on_a_new_thread_detects_a_rejected_frame() {
        if is_x86_feature_detected!("avx") {
            let area_bytes = RegisterArea::create(1 << AVX).get_bytes().len();
            assert_eq!(try_restore(1 << AVX, area_bytes, || ()), Some(true));
            assert_eq!(try_restore(1 << AVX, get_enabled_area_bytes() + 64, || ()), Some(false));
        }
    }

    #[test]
    fn missing_permission_is_detected() {
        assert!(matches!(capture_tiles(), Ok(None)) && restore_permission());
        IS_PERMITTED.store(true, Relaxed);
        let is_supported = std::fs::read_to_string("/proc/cpuinfo").unwrap().contains("amx_tile");
        assert_eq!(restore_permission(), is_supported);
        verify_restore();
        assert_eq!(capture_tiles().map(|tiles| tiles.is_some()), Ok(is_supported));
    }
}
