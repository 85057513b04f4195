//! Builds the filters. The first traps a call that changes a path, or that changes an open file without
//! being counted as written bytes, unless the call carries [`PASS_MARK`]. It also traps the reads that
//! the code of a position-independent executable makes inline.
//!
//! No rule of it depends on the addresses of one process, since children inherit it. The reads of other
//! code are trapped by further filters, for the addresses that `call_sites` and `generated_code` find.

use core::sync::atomic::AtomicBool;
use core::sync::atomic::Ordering::SeqCst;

use libc::*;

use super::assembler::Assembler;
use super::assembler::Field::*;
use super::assembler::Test::*;
use super::{
    AUDIT_ARCH_X86_64, EXECUTABLE_RANGE, FILTER_SIGNAL_CODE, PASS_MARK, WINDOW_SHIFT,
    get_upper_half, has_fixed_addresses, is_lower_half,
};
use crate::system_calls::{FCHMODAT2_NUMBER, IO_URING_SETUP_NUMBER};

/// A ring of io_uring opens and renames files without system calls. Numbers from `setxattrat` on
/// include calls that change files, and any that a later kernel adds. All fail as on Linux 4.18.
const FIRST_UNKNOWN_NUMBER: c_long = 463;
const TRAP: u32 = SECCOMP_RET_TRAP | FILTER_SIGNAL_CODE as u32;
/// Makes the call return 0 without effect.
const SUCCEED: u32 = SECCOMP_RET_ERRNO;
const ALLOW: u32 = SECCOMP_RET_ALLOW;
/// The write filter makes a write to this invalid descriptor succeed.
pub(super) const PROBE_DESCRIPTOR: c_int = -FILTER_SIGNAL_CODE;

/// Matches the call `number` if `arguments[index] & mask == value`, or with `is_negated` if not.
struct Rule {
    number: c_long,
    index: usize,
    mask: c_int,
    value: c_int,
    is_negated: bool,
}

impl Rule {
    const fn match_value(number: c_long, index: usize, value: c_int) -> Self {
        Self { number, index, mask: !0, value, is_negated: false }
    }

    const fn match_any_flag(number: c_long, index: usize, mask: c_int) -> Self {
        Self { number, index, mask, value: 0, is_negated: true }
    }
}

const RULES: &[Rule] = &[
    Rule { mask: MAP_SHARED | MAP_ANONYMOUS, ..Rule::match_value(SYS_mmap, 3, MAP_SHARED) },
    Rule::match_any_flag(SYS_open, 1, O_ACCMODE | O_CREAT | O_TRUNC),
    Rule::match_any_flag(SYS_openat, 2, O_ACCMODE | O_CREAT | O_TRUNC),
    Rule::match_any_flag(SYS_fallocate, 1, !FALLOC_FL_KEEP_SIZE),
    Rule::match_value(SYS_ioctl, 1, FICLONE as c_int),
    Rule::match_value(SYS_ioctl, 1, FICLONERANGE as c_int),
    Rule::match_value(SYS_prctl, 0, PR_SET_SECCOMP),
];

/// The calls that are trapped whatever their arguments.
#[rustfmt::skip]
const CHANGING_CALLS: &[c_long] = &[
    SYS_seccomp, SYS_fork, SYS_ftruncate, SYS_splice, SYS_io_submit, SYS_openat2, SYS_creat, SYS_truncate,
    SYS_mknod, SYS_mknodat, SYS_mkdir, SYS_mkdirat, SYS_rmdir, SYS_unlink, SYS_unlinkat,
    SYS_rename, SYS_renameat, SYS_renameat2, SYS_link, SYS_linkat, SYS_symlink, SYS_symlinkat,
    SYS_chmod, SYS_fchmod, SYS_fchmodat, FCHMODAT2_NUMBER, SYS_chown, SYS_lchown, SYS_fchown, SYS_fchownat,
    SYS_utime, SYS_utimes, SYS_futimesat, SYS_utimensat,
    SYS_setxattr, SYS_lsetxattr, SYS_fsetxattr, SYS_removexattr, SYS_lremovexattr, SYS_fremovexattr,
];

/// The calls that look up a path. They are trapped only in inline code.
#[rustfmt::skip]
const PATH_CALLS: &[c_long] = &[
    SYS_open, SYS_openat, SYS_stat, SYS_lstat, SYS_newfstatat, SYS_statx, SYS_statfs,
    SYS_access, SYS_faccessat, SYS_faccessat2, SYS_readlink, SYS_readlinkat,
    SYS_getxattr, SYS_lgetxattr, SYS_listxattr, SYS_llistxattr,
    SYS_chdir, SYS_execve, SYS_execveat, SYS_inotify_add_watch, SYS_name_to_handle_at, SYS_getcwd,
];

/// Inline code makes these unseen until `trap_inline_writes` is called.
const WRITING_CALLS: &[c_long] = &[
    SYS_write,
    SYS_writev,
    SYS_pwrite64,
    SYS_pwritev,
    SYS_pwritev2,
    SYS_sendfile,
    SYS_copy_file_range,
];

/// Whether each filter for addresses also traps writes.
pub(super) static TRAPS_INLINE_WRITES: AtomicBool = AtomicBool::new(false);

/// Returns whether the filter examines the system call `number` for this copy of the library.
pub(crate) fn is_filtered_call(number: c_long) -> bool {
    if RULES.iter().any(|rule| rule.number == number)
        || CHANGING_CALLS.contains(&number)
        || PATH_CALLS.contains(&number)
    {
        return !is_lower_half();
    }
    TRAPS_INLINE_WRITES.load(SeqCst) && WRITING_CALLS.contains(&number)
}

#[derive(Clone, Copy)]
pub(super) enum TrappedCalls {
    Paths,
    Reads,
    /// No calls but those of [`TRAPS_INLINE_WRITES`].
    Writes,
}

/// The instruction pointers from `first` to `last`, which have the same upper 32 bits.
#[derive(Clone, Copy)]
pub(super) struct Site {
    pub(super) first: u64,
    pub(super) last: u64,
}

fn emit_number_tests(program: &mut Assembler, numbers: &[c_long], true_count: u8) {
    numbers.iter().for_each(|&number| program.branch_on(Equal, number, true_count, 0));
}

/// Makes a change of the action of `SIGSYS` succeed without effect. A trap would kill the child of
/// `posix_spawn`, which resets all handlers while it blocks all signals.
fn emit_action_rule(program: &mut Assembler) {
    program.branch_on(Equal, SYS_rt_sigaction, 0, 10);
    program.emit_block(|program, to_end| {
        program.load_field(LowerArgument(0));
        program.branch_on(Equal, SIGSYS, 0, to_end);
        program.load_field(UpperArgument(5));
        program.branch_on(Equal, PASS_MARK, to_end, 0);
        program.load_field(LowerArgument(1));
        program.branch_on(Equal, 0, 0, 2);
        program.load_field(UpperArgument(1));
        program.branch_on(Equal, 0, to_end, 0);
        program.return_action(SUCCEED);
    });
    program.load_field(Number);
}

/// Makes a change of `RLIMIT_LOCKS` succeed without effect, as `unlimit` of csh expects. Linux ignores that
/// limit, and the agent tags a launch's processes with it. A `prlimit64` can carry [`PASS_MARK`] beside the resource.
fn emit_tag_rule(program: &mut Assembler) {
    program.emit_block(|program, to_end| {
        program.branch_on(Equal, SYS_setrlimit, 0, 2);
        program.load_field(LowerArgument(0));
        program.branch_on(Equal, RLIMIT_LOCKS, 9, 10);
        program.branch_on(Equal, SYS_prlimit64, 0, to_end);
        program.load_field(LowerArgument(1));
        program.branch_on(Equal, RLIMIT_LOCKS, 0, 7);
        program.load_field(UpperArgument(1));
        program.branch_on(Equal, PASS_MARK, 5, 0);
        program.load_field(LowerArgument(2));
        program.branch_on(Equal, 0, 0, 2);
        program.load_field(UpperArgument(2));
        program.branch_on(Equal, 0, 1, 0);
        program.return_action(SUCCEED);
        program.return_action(ALLOW);
    });
}

/// Loads 1 if the call comes from the lower half.
fn load_window_index(program: &mut Assembler) {
    program.load_field(UpperAddress);
    program.shift_right(WINDOW_SHIFT);
}

/// Keeps the lower half from moving the application's heap. The `sbrk` of UCX 1.13 makes the system
/// call inline; `malloc` then falls back to `mmap`. An address of 0 only queries the end of the heap.
fn emit_heap_rule(program: &mut Assembler) {
    program.branch_on(Equal, SYS_brk, 0, 9);
    program.emit_block(|program, to_end| {
        load_window_index(program);
        program.branch_on(Equal, 1, 0, to_end);
        program.load_field(LowerArgument(0));
        program.branch_on(Equal, 0, 0, 2);
        program.load_field(UpperArgument(0));
        program.branch_on(Equal, 0, to_end, 0);
        program.return_action(SECCOMP_RET_ERRNO | ENOMEM as u32);
    });
    program.return_action(ALLOW);
}

/// Traps the call if the executable's own code makes it, and allows it otherwise.
fn emit_executable_decision(program: &mut Assembler) {
    program.load_field(UpperAddress);
    program.branch_on(AtLeast, EXECUTABLE_RANGE.start, 0, 2);
    program.branch_on(AtLeast, EXECUTABLE_RANGE.end, 1, 0);
    program.return_action(TRAP);
    program.return_action(ALLOW);
}

/// Allows a call, unless inline code must not make it unseen; `to_end` leads past these instructions.
fn emit_reading_test(program: &mut Assembler, to_end: u8) {
    // The child of a `clone` that acts as `fork` writes without its parent's log.
    program.branch_on(Equal, SYS_clone, 0, 5);
    program.load_field(LowerArgument(0));
    program.branch_on(HasAnyBit, CLONE_VM | CLONE_SETTLS, 2, 0);
    program.load_field(LowerArgument(1));
    program.branch_on(Equal, 0, to_end, 0);
    program.return_action(ALLOW);
    emit_number_tests(program, PATH_CALLS, to_end);
    // Only the handler can read its arguments.
    emit_number_tests(program, &[SYS_clone3], to_end);
    // A reader is checked when it is closed, and the mask of an action must not hold `SIGSYS`.
    emit_number_tests(program, &[SYS_close, SYS_rt_sigaction], to_end);
    // Go and LeakSanitizer block `SIGSYS` inline.
    program.branch_on(Equal, SYS_rt_sigprocmask, 0, 2);
    program.load_field(LowerArgument(0));
    program.branch_on(Equal, SIG_UNBLOCK, 8, to_end);
    // A read-only shared mapping can become writable, and executable memory can hold inline calls.
    program.branch_on(Equal, SYS_mprotect, 5, 0);
    program.branch_on(Equal, SYS_pkey_mprotect, 4, 0);
    program.branch_on(Equal, SYS_mmap, 0, 5);
    program.load_field(LowerArgument(3));
    program.apply_mask((MAP_SHARED | MAP_ANONYMOUS) as u32);
    program.branch_on(Equal, MAP_SHARED, to_end, 0);
    program.load_field(LowerArgument(2));
    program.branch_on(HasAnyBit, PROT_EXEC, to_end, 0);
    program.return_action(ALLOW);
}

/// Allows a call, unless it is one of `calls`, or a write that must be trapped.
fn emit_call_test(program: &mut Assembler, calls: TrappedCalls) {
    program.load_field(Number);
    program.emit_block(|program, to_end| {
        if TRAPS_INLINE_WRITES.load(SeqCst) {
            emit_number_tests(program, WRITING_CALLS, to_end);
        }
        match calls {
            TrappedCalls::Reads => return emit_reading_test(program, to_end),
            TrappedCalls::Paths => emit_number_tests(program, PATH_CALLS, to_end),
            TrappedCalls::Writes => {}
        }
        program.return_action(ALLOW);
    });
}

/// Allows a call that carries [`PASS_MARK`].
fn emit_mark_test(program: &mut Assembler) {
    program.load_field(Number);
    program.branch_on(Equal, SYS_mmap, 0, 2);
    program.load_field(UpperArgument(4));
    program.skip_instructions(1);
    program.load_field(UpperArgument(5));
    program.branch_on(Equal, PASS_MARK, 0, 1);
    program.return_action(ALLOW);
}

/// Decides a call that has matched a rule.
fn emit_decision(program: &mut Assembler) {
    program.load_field(Number);
    // The static `ldconfig -p` makes a read-only mapping.
    program.emit_block(|program, to_end| {
        program.branch_on(Equal, SYS_mmap, 0, to_end);
        program.load_field(LowerArgument(2));
        program.branch_on(HasAnyBit, PROT_WRITE, to_end, 0);
        emit_executable_decision(program);
    });
    emit_mark_test(program);
    if has_fixed_addresses() {
        load_window_index(program);
        program.branch_on(Equal, 1, 0, 1);
        program.return_action(ALLOW);
    }
    program.return_action(TRAP);
}

pub(super) const MAX_FIRST_FILTER_LENGTH: usize = 209;

/// A call without a rule reads only its number, so kernels from 5.11 on skip the filter for it.
pub(super) fn emit_first_filter(program: &mut Assembler) {
    program.load_field(Architecture);
    program.branch_on(Equal, AUDIT_ARCH_X86_64, 1, 0);
    program.return_action(TRAP);
    program.load_field(Number);
    program.branch_on(AtLeast, FIRST_UNKNOWN_NUMBER, 1, 0);
    program.branch_on(Equal, IO_URING_SETUP_NUMBER, 0, 1);
    program.return_action(SECCOMP_RET_ERRNO | ENOSYS as u32);
    emit_action_rule(program);
    emit_tag_rule(program);
    if has_fixed_addresses() {
        emit_heap_rule(program);
    }
    program.emit_block(|program, to_decision| {
        for rule in RULES {
            program.branch_on(Equal, rule.number, 0, 4);
            program.load_field(LowerArgument(rule.index));
            program.apply_mask(rule.mask as u32);
            match rule.is_negated {
                true => program.branch_on(Equal, rule.value, 0, to_decision),
                false => program.branch_on(Equal, rule.value, to_decision, 0),
            }
            program.load_field(Number);
        }
        emit_number_tests(program, CHANGING_CALLS, to_decision);
        program.emit_block(emit_reading_test);
        emit_executable_decision(program);
    });
    emit_decision(program);
}

pub(super) const MAX_WRITE_FILTER_LENGTH: usize = 32;

/// Traps the writes of a position-independent executable.
pub(super) fn emit_write_filter(program: &mut Assembler) {
    emit_call_test(program, TrappedCalls::Writes);
    program.load_field(LowerArgument(0));
    program.branch_on(Equal, PROBE_DESCRIPTOR, 0, 1);
    program.return_action(SUCCEED);
    emit_mark_test(program);
    emit_executable_decision(program);
}

/// Emits the tests of as many sites as have the same upper half and lie within the reach of a jump, and
/// removes them from `sites`.
fn emit_site_group(program: &mut Assembler, sites: &mut &[Site]) {
    const MAX_GROUP_LENGTH: u8 = 248;
    let Some(upper_half) = sites.first().map(|site| get_upper_half(site.first)) else { return };
    let mut length = 0;
    let mut site_count = 0;
    while length < MAX_GROUP_LENGTH
        && let Some(site) =
            sites.get(site_count).filter(|site| get_upper_half(site.first) == upper_half)
    {
        length += if site.first == site.last { 1 } else { 2 };
        site_count += 1;
    }
    program.load_field(UpperAddress);
    program.branch_on(Equal, upper_half, 0, length + 3);
    program.load_field(LowerAddress);
    program.emit_block(|program, to_trap| {
        for site in sites.split_off(..site_count).unwrap_or_default() {
            if site.first == site.last {
                program.branch_on(Equal, site.first as u32, to_trap, 0);
            } else {
                program.branch_on(Greater, site.last as u32, 1, 0);
                program.branch_on(AtLeast, site.first as u32, to_trap, 0);
            }
        }
        program.skip_instructions(1);
    });
    program.return_action(TRAP);
}

/// Traps `calls` at as many of `sites` as one filter has room for, and removes them from the list.
pub(super) fn emit_site_filter(program: &mut Assembler, sites: &mut &[Site], calls: TrappedCalls) {
    const MAX_GROUP_COUNT: usize = 15;
    emit_call_test(program, calls);
    emit_mark_test(program);
    for _ in 0..MAX_GROUP_COUNT {
        emit_site_group(program, sites);
    }
    program.return_action(ALLOW);
}
