//! Finds the system calls that an x86-64 ELF file makes with its own instructions, which no
//! preloaded function sees.
//!
//! Each function with the bytes of such an instruction is decoded, and the call's number is traced
//! back to constants. A number that cannot be traced counts as a call that changes files.

use std::collections::{HashMap, HashSet};
use std::fs::File;
use std::os::unix::fs::FileExt;

use elf::ElfStream;
use elf::abi::{EM_X86_64, PF_X, PT_GNU_EH_FRAME, PT_LOAD};
use elf::endian::LittleEndian;
use elf::segment::ProgramHeader;
use iced_x86::{
    Decoder, DecoderOptions, FlowControl, Instruction, InstructionInfoFactory, Mnemonic, OpAccess,
    OpKind, Register,
};
use memchr::memmem;

/// `syscall`, `sysenter` and `int 0x80`.
const OPCODES: [[u8; 2]; 3] = [[0x0f, 0x05], [0x0f, 0x34], [0xcd, 0x80]];
/// The version and the encodings with which linkers start `.eh_frame_hdr`.
const FRAME_TABLE_SIGNATURE: [u8; 4] = [1, 0x1b, 0x03, 0x3b];
const FRAME_TABLE_HEADER_BYTES: usize = 12;
/// Bounds the work for a file without a frame table.
const MAX_FUNCTION_BYTES: usize = 16 << 20;
const MAX_TRACE_LENGTH: usize = 4096;

/// The worst that direct system calls can do.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum DirectCalls {
    /// They change no file, except by writes that the kernel counts in `wchar`.
    Harmless,
    /// They can change an open file, or are unknown.
    BypassWriteLog,
    /// They create, rename or remove files, or open them for writing.
    BypassStaging,
}

/// Returns `None` if `file` cannot be read as an x86-64 ELF file.
pub fn scan_file(file: &File) -> Option<DirectCalls> {
    let elf = ElfStream::<LittleEndian, _>::open_stream(file).ok()?;
    (elf.ehdr.e_machine == EM_X86_64).then_some(())?;
    let file_length = file.metadata().ok()?.len();
    let read_segment = |segment: &ProgramHeader| {
        let mut bytes = vec![0; segment.p_filesz.min(file_length) as usize];
        file.read_exact_at(&mut bytes, segment.p_offset).ok().map(|()| bytes)
    };
    let table = elf.segments().iter().find(|segment| segment.p_type == PT_GNU_EH_FRAME);
    let function_starts = table
        .and_then(|table| parse_function_starts(&read_segment(table)?, table.p_vaddr))
        .unwrap_or_default();
    let is_code =
        |segment: &&ProgramHeader| segment.p_type == PT_LOAD && segment.p_flags & PF_X != 0;
    elf.segments().iter().filter(is_code).try_fold(DirectCalls::Harmless, |worst, segment| {
        Some(worst.max(scan_segment(&read_segment(segment)?, segment.p_vaddr, &function_starts)))
    })
}

/// Scans `code`, whose functions are not known.
pub fn scan_code(code: &[u8]) -> DirectCalls {
    scan_segment(code, 0, &[])
}

/// Returns the sorted addresses in the `.eh_frame_hdr` section `bytes`, which is at `address`.
fn parse_function_starts(bytes: &[u8], address: u64) -> Option<Vec<u64>> {
    bytes.starts_with(&FRAME_TABLE_SIGNATURE).then_some(())?;
    let offsets = bytes.get(FRAME_TABLE_HEADER_BYTES..)?.as_chunks::<4>().0.iter().step_by(2);
    let starts =
        offsets.map(|offset| address.wrapping_add_signed(i32::from_le_bytes(*offset).into()));
    Some(starts.collect::<Vec<_>>()).filter(|starts| starts.is_sorted())
}

fn scan_segment(code: &[u8], address: u64, function_starts: &[u64]) -> DirectCalls {
    let get_offset = |start: &u64| (start.saturating_sub(address) as usize).min(code.len());
    let matches = OPCODES.iter().flat_map(|opcode| memmem::find_iter(code, opcode));
    let ranges = HashSet::<_>::from_iter(matches.map(|offset| {
        let index = function_starts.partition_point(|start| get_offset(start) <= offset);
        function_starts[..index].last().map_or(0, get_offset)
            ..function_starts.get(index).map_or(code.len(), get_offset)
    }));
    let results = ranges.into_iter().map(|range| match &code[range] {
        function if function.len() > MAX_FUNCTION_BYTES => DirectCalls::BypassWriteLog,
        function => Function::decode(function).classify_calls(),
    });
    results.max().unwrap_or(DirectCalls::Harmless)
}

struct Function {
    instructions: Vec<Instruction>,
    /// The indexes of the direct jumps, by target address.
    direct_jumps: HashMap<u64, Vec<usize>>,
    /// The indexes of the jumps that can lead to any instruction.
    indirect_jumps: Vec<usize>,
}

impl Function {
    fn decode(code: &[u8]) -> Self {
        let instructions = Vec::from_iter(Decoder::new(64, code, DecoderOptions::NONE));
        let (mut direct_jumps, mut indirect_jumps) = (HashMap::<_, Vec<_>>::new(), Vec::new());
        for (index, instruction) in instructions.iter().enumerate() {
            match instruction.flow_control() {
                FlowControl::UnconditionalBranch | FlowControl::ConditionalBranch => {
                    direct_jumps.entry(instruction.near_branch_target()).or_default().push(index);
                }
                FlowControl::IndirectBranch => indirect_jumps.push(index),
                _ => {}
            }
        }
        Self { instructions, direct_jumps, indirect_jumps }
    }

    fn classify_calls(&self) -> DirectCalls {
        let results = self.instructions.iter().enumerate().filter_map(|(index, instruction)| {
            let numbers = match instruction.mnemonic() {
                Mnemonic::Syscall => self.trace_values(index, Register::RAX),
                Mnemonic::Sysenter => None,
                Mnemonic::Int if instruction.immediate8() == 0x80 => None,
                _ => return None,
            };
            match numbers {
                Some(numbers) => {
                    numbers.into_iter().map(|number| self.classify_call(index, number)).max()
                }
                None => (!self.is_inside_data(index)).then_some(DirectCalls::BypassWriteLog),
            }
        });
        results.max().unwrap_or(DirectCalls::Harmless)
    }

    /// OpenSSL keeps tables of random bytes among its code. About one in ten of their instructions
    /// cannot run in a process, while code has none of those.
    fn is_inside_data(&self, index: usize) -> bool {
        const WINDOW_LENGTH: usize = 128;
        const MIN_FAULT_COUNT: usize = 3;
        let (before, after) = self.instructions.split_at(index);
        let windows = [
            &before[index.saturating_sub(WINDOW_LENGTH)..],
            &after[..after.len().min(WINDOW_LENGTH)],
        ];
        let is_fault =
            |instruction: &&Instruction| instruction.is_invalid() || instruction.is_privileged();
        windows.iter().all(|window| window.iter().filter(is_fault).count() >= MIN_FAULT_COUNT)
    }

    #[cfg(not(target_arch = "x86_64"))]
    fn classify_call(&self, _index: usize, _number: u32) -> DirectCalls {
        DirectCalls::BypassWriteLog
    }

    #[cfg(target_arch = "x86_64")]
    #[expect(non_upper_case_globals, reason = "the names are those of C")]
    fn classify_call(&self, index: usize, number: u32) -> DirectCalls {
        use libc::*;
        let is_read_only = |register| {
            let is_read = |flags: &u32| *flags as i32 & (O_ACCMODE | O_CREAT | O_TRUNC) == 0;
            self.trace_values(index, register).is_some_and(|values| values.iter().all(is_read))
        };
        match number.into() {
            SYS_futex
            | SYS_sched_yield
            | SYS_sched_getaffinity
            | SYS_sched_setaffinity
            | SYS_getcpu
            | SYS_getpid
            | SYS_gettid
            | SYS_tgkill
            | SYS_exit
            | SYS_exit_group
            | SYS_rt_sigprocmask
            | SYS_rt_sigaction
            | SYS_rt_sigreturn
            | SYS_arch_prctl
            | SYS_clock_gettime
            | SYS_gettimeofday
            | SYS_nanosleep
            | SYS_getrandom
            | SYS_brk
            | SYS_munmap
            | SYS_madvise
            | SYS_mbind
            | SYS_get_mempolicy
            | SYS_set_mempolicy
            | SYS_membarrier
            | SYS_read
            | SYS_write
            | SYS_lseek
            | SYS_close => DirectCalls::Harmless,
            SYS_open if is_read_only(Register::RSI) => DirectCalls::Harmless,
            SYS_openat if is_read_only(Register::RDX) => DirectCalls::Harmless,
            SYS_open | SYS_openat | SYS_openat2 | SYS_creat | SYS_truncate | SYS_rename
            | SYS_renameat | SYS_renameat2 | SYS_unlink | SYS_unlinkat | SYS_link | SYS_linkat => {
                DirectCalls::BypassStaging
            }
            _ => DirectCalls::BypassWriteLog,
        }
    }

    /// Returns the instructions that can run just before that at `index`, or `None` if a caller can.
    fn list_predecessors(&self, index: usize) -> Option<Vec<usize>> {
        let instruction = &self.instructions[index];
        let falls_through = !matches!(
            self.instructions[index.checked_sub(1)?].flow_control(),
            FlowControl::UnconditionalBranch | FlowControl::IndirectBranch | FlowControl::Return
        );
        let mut indexes = self.direct_jumps.get(&instruction.ip()).cloned().unwrap_or_default();
        indexes.extend(falls_through.then_some(index - 1));
        let is_padding = matches!(instruction.mnemonic(), Mnemonic::Nop | Mnemonic::Int3);
        (is_padding || !indexes.is_empty()).then(|| [&indexes[..], &self.indirect_jumps].concat())
    }

    /// Returns the values that the low half of `register` can have before the instruction at
    /// `index`, if all are constants.
    fn trace_values(&self, index: usize, register: Register) -> Option<Vec<u32>> {
        let (mut values, mut pending) = (Vec::new(), vec![(index, register)]);
        let (mut visited, mut factory) = (HashSet::new(), InstructionInfoFactory::new());
        while let Some((index, register)) = pending.pop() {
            if !visited.insert((index, register)) {
                continue;
            }
            (visited.len() < MAX_TRACE_LENGTH).then_some(())?;
            for index in self.list_predecessors(index)? {
                let instruction = &self.instructions[index];
                if !changes_register(&mut factory, instruction, register) {
                    pending.push((index, register));
                    continue;
                }
                let (target, source) = (instruction.op0_register(), instruction.op1_register());
                (target.size() >= 4 && target.full_register() == register).then_some(())?;
                match (instruction.mnemonic(), instruction.op1_kind()) {
                    (Mnemonic::Mov, OpKind::Register) if source.is_gpr() => {
                        pending.push((index, source.full_register()));
                    }
                    (Mnemonic::Xor, OpKind::Register) if source == target => values.push(0),
                    (Mnemonic::Mov, _) => values.push(instruction.try_immediate(1).ok()? as u32),
                    _ => return None,
                }
            }
        }
        (!values.is_empty()).then_some(values)
    }
}

fn changes_register(
    factory: &mut InstructionInfoFactory,
    instruction: &Instruction,
    register: Register,
) -> bool {
    use Register::{R11, R12, R13, R14, R15, RAX, RBP, RBX, RCX};
    match instruction.flow_control() {
        _ if instruction.mnemonic() == Mnemonic::Syscall => matches!(register, RAX | RCX | R11),
        FlowControl::Call | FlowControl::IndirectCall => {
            !matches!(register, RBX | RBP | R12 | R13 | R14 | R15)
        }
        FlowControl::Interrupt | FlowControl::Exception => true,
        _ => factory.info(instruction).used_registers().iter().any(|used| {
            used.register().full_register() == register
                && !matches!(used.access(), OpAccess::Read | OpAccess::CondRead)
        }),
    }
}
