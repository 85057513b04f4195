//! What the kernel and the processor hold for one thread, and the thread's recreation.

use std::arch::asm;
use std::mem::zeroed;
use std::sync::OnceLock;
use std::sync::atomic::Ordering::Relaxed;

use libc::{SYS_prctl, SYS_rseq};
use respare_image_abi::context::{Context, resume_context};
use respare_image_abi::system_call::{get_process_id, get_thread_id, invoke};
use respare_image_abi::thread_pointer;

use crate::scheduling::SchedulingState;
use crate::thread_storage::get_thread_storage;

/// The value of a context's call in a restored thread.
pub(crate) const RESTORED: usize = 1;
/// The offset of `tid` in glibc's `struct pthread`. Each cut checks it.
const THREAD_ID_OFFSET: usize = 0x2d0;
const ROBUST_LIST_HEAD_BYTES: usize = 24;
const RSEQ_SIGNATURE: usize = 0x5305_3053;
const RSEQ_UNREGISTER: usize = 1;
const MIN_RSEQ_BYTES: usize = 32;
/// With this argument, `personality` changes nothing.
const QUERY_PERSONALITY: usize = 0xffff_ffff;
const ARCH_SET_GS: usize = 0x1001;
const ARCH_GET_GS: usize = 0x1004;

/// The offset and the length of glibc's rseq area, which exists from version 2.35 on.
static RSEQ_AREA: OnceLock<(isize, usize)> = OnceLock::new();

/// Looks up what [`ThreadState`] needs from libc.
pub(crate) fn find_libc_layout() {
    // SAFETY: where glibc defines these symbols, they are constants of these types.
    unsafe {
        let offset = libc::dlsym(libc::RTLD_DEFAULT, c"__rseq_offset".as_ptr()).cast::<isize>();
        let size = libc::dlsym(libc::RTLD_DEFAULT, c"__rseq_size".as_ptr()).cast::<u32>();
        if let (Some(&offset), Some(&size)) = (offset.as_ref(), size.as_ref()) {
            RSEQ_AREA.get_or_init(|| (offset, MIN_RSEQ_BYTES.max(size as usize)));
        }
    }
}

/// It lives on the stack of its suspended thread.
pub(crate) struct ThreadState {
    pub next: *const ThreadState,
    pub context: Context,
    pub thread_id: i32,
    pub is_main_thread: bool,
    /// What keeps the thread from being restored. It completes "rank N ...".
    pub obstacle: Option<&'static str>,
    pointer: usize,
    gs_base: usize,
    has_rseq_area: bool,
    robust_list: usize,
    alternate_stack: libc::stack_t,
    name: [u8; 16],
    personality: usize,
    parent_death_signal: i32,
    keeps_capabilities: usize,
    scheduling: SchedulingState,
    x87_environment: [u8; 28],
    mxcsr: u32,
}

impl ThreadState {
    /// Also keeps the kernel from writing to the thread's rseq area, until [`Self::resume`].
    pub fn capture() -> Self {
        crate::interpose::suspend_thread();
        // SAFETY: zeros are a valid value, and each call writes only to its field.
        unsafe {
            let mut state: Self = zeroed();
            state.thread_id = get_thread_id();
            state.is_main_thread = state.thread_id == get_process_id();
            state.pointer = thread_pointer::get();
            state.scheduling = SchedulingState::capture();
            let mut length = 0usize;
            let robust_list = &raw mut state.robust_list as usize;
            invoke(libc::SYS_get_robust_list, [0, robust_list, &raw mut length as usize]);
            invoke(libc::SYS_sigaltstack, [0, &raw mut state.alternate_stack as usize]);
            invoke(SYS_prctl, [libc::PR_GET_NAME as usize, &raw mut state.name as usize]);
            state.personality = invoke(libc::SYS_personality, [QUERY_PERSONALITY]) as usize;
            let signal = &raw mut state.parent_death_signal as usize;
            invoke(SYS_prctl, [libc::PR_GET_PDEATHSIG as usize, signal]);
            state.keeps_capabilities = invoke(SYS_prctl, [libc::PR_GET_KEEPCAPS as usize]) as usize;
            invoke(libc::SYS_arch_prctl, [ARCH_GET_GS, &raw mut state.gs_base as usize]);
            // `fnstenv` masks all exceptions, and `fldenv` undoes that.
            asm!(
                "fnstenv [{0}]", "fldenv [{0}]", "stmxcsr [{1}]",
                in(reg) &raw mut state.x87_environment, in(reg) &raw mut state.mxcsr,
            );
            state.has_rseq_area = state.unregister_rseq_area();
            state.obstacle = if *state.get_thread_id_field() != state.thread_id {
                Some("has a thread that glibc has not created")
            } else if !state.has_rseq_area && has_foreign_rseq_area() {
                Some("has a thread with its own restartable sequences (rseq)")
            } else {
                None
            };
            state
        }
    }

    fn get_thread_id_field(&self) -> *mut i32 {
        (self.pointer + THREAD_ID_OFFSET) as *mut i32
    }

    /// Returns whether glibc's area was registered.
    pub fn unregister_rseq_area(&self) -> bool {
        self.call_rseq(RSEQ_UNREGISTER)
    }

    fn call_rseq(&self, flags: usize) -> bool {
        RSEQ_AREA.get().is_some_and(|&(offset, length)| {
            let area = self.pointer.wrapping_add_signed(offset);
            // SAFETY: the area is glibc's for this thread.
            unsafe { invoke(SYS_rseq, [area, length, flags, RSEQ_SIGNATURE]) == 0 }
        })
    }

    /// Ends the effect of [`Self::capture`], on the thread itself.
    pub fn resume(&self) {
        if self.has_rseq_area {
            self.call_rseq(0);
        }
    }

    /// Gives a recreated thread its state.
    pub fn restore(&self) {
        get_thread_storage().lower_pointer.store(0, Relaxed);
        crate::interpose::restore_thread();
        self.scheduling.restore();
        crate::tile_registers::enable_tiles();
        let ss_flags = self.alternate_stack.ss_flags & !libc::SS_ONSTACK;
        let alternate_stack = libc::stack_t { ss_flags, ..self.alternate_stack };
        // SAFETY: the values are those that the thread had, and the memory is restored.
        unsafe {
            invoke(libc::SYS_set_robust_list, [self.robust_list, ROBUST_LIST_HEAD_BYTES]);
            invoke(libc::SYS_sigaltstack, [&raw const alternate_stack as usize, 0]);
            invoke(SYS_prctl, [libc::PR_SET_NAME as usize, &raw const self.name as usize]);
            invoke(libc::SYS_personality, [self.personality]);
            invoke(SYS_prctl, [libc::PR_SET_PDEATHSIG as usize, self.parent_death_signal as usize]);
            // Setting it replaces the credentials, and the kernel then rejects writes to the RDMA
            // devices that the lower half has opened.
            let keeps_capabilities = invoke(SYS_prctl, [libc::PR_GET_KEEPCAPS as usize]) as usize;
            if keeps_capabilities != self.keeps_capabilities {
                invoke(SYS_prctl, [libc::PR_SET_KEEPCAPS as usize, self.keeps_capabilities]);
            }
            invoke(libc::SYS_arch_prctl, [ARCH_SET_GS, self.gs_base]);
            asm!(
                "fldenv [{0}]", "ldmxcsr [{1}]",
                in(reg) &raw const self.x87_environment, in(reg) &raw const self.mxcsr,
            );
        }
    }

    /// Registers the thread's control block with the kernel again. The start of a second libc on
    /// this thread replaces that registration.
    pub fn register_control_block(&self) {
        // SAFETY: both addresses lie in the thread's control block.
        unsafe {
            invoke(libc::SYS_set_tid_address, [self.get_thread_id_field() as usize]);
            invoke(libc::SYS_set_robust_list, [self.robust_list, ROBUST_LIST_HEAD_BYTES]);
        }
    }

    /// Starts a thread that continues in `context`. Returns the result of `clone`.
    ///
    /// # Safety
    /// The upper half has just been restored, and this is the only call for `self`.
    pub unsafe fn recreate_thread(&self) -> isize {
        use libc::{CLONE_CHILD_CLEARTID, CLONE_PARENT_SETTID, CLONE_SETTLS, CLONE_SYSVSEM};
        let shared = libc::CLONE_VM | libc::CLONE_FS | libc::CLONE_FILES | libc::CLONE_SIGHAND;
        let flags = shared | libc::CLONE_THREAD | CLONE_SYSVSEM | CLONE_SETTLS;
        let flags = flags | CLONE_PARENT_SETTID | CLONE_CHILD_CLEARTID;
        let result;
        // SAFETY: the new thread uses only its own saved stack, and never leaves this block.
        unsafe {
            asm!(
                "syscall",
                "test rax, rax",
                "jnz 2f",
                "mov rdi, rsp",
                "mov esi, {restored}",
                "jmp {resume}",
                "2:",
                restored = const RESTORED,
                resume = sym resume_context,
                inlateout("rax") libc::SYS_clone as isize => result,
                in("rdi") flags as usize,
                in("rsi") self.context.0,
                in("rdx") self.get_thread_id_field(),
                in("r10") self.get_thread_id_field(),
                in("r8") self.pointer,
                lateout("rcx") _, lateout("r11") _,
            );
        }
        result
    }

    /// Gives the saved thread the calling thread's identifier.
    pub fn adopt_control_block(&self) {
        self.register_control_block();
        // SAFETY: the field lies in the control block, which no running thread uses.
        unsafe { self.get_thread_id_field().write(get_thread_id()) };
    }

    /// Makes the calling thread continue in `context`, after [`Self::adopt_control_block`].
    ///
    /// # Safety
    /// As for [`Self::recreate_thread`].
    pub unsafe fn become_thread(&self) -> ! {
        // SAFETY: the control block and the stack belong to no other thread.
        unsafe {
            thread_pointer::set(self.pointer);
            resume_context(self.context, RESTORED)
        }
    }
}

/// The kernel accepts one area per thread.
fn has_foreign_rseq_area() -> bool {
    #[repr(align(32))]
    struct Area([u8; MIN_RSEQ_BYTES]);
    let mut area = Area([0; _]);
    let address = area.0.as_mut_ptr() as usize;
    // SAFETY: the area is unregistered before it ends.
    let call_rseq =
        |flags| unsafe { invoke(SYS_rseq, [address, MIN_RSEQ_BYTES, flags, RSEQ_SIGNATURE]) };
    let result = call_rseq(0);
    call_rseq(RSEQ_UNREGISTER);
    result == -libc::EINVAL as isize
}
