//! Assembles classic BPF programs for seccomp.

use core::mem::offset_of;

use libc::{BPF_ABS, BPF_ALU, BPF_JMP, BPF_K, BPF_LD, BPF_RET, BPF_W, seccomp_data, sock_filter};

/// A 32-bit word that describes the system call.
#[derive(Clone, Copy)]
pub(super) enum Field {
    Number,
    Architecture,
    /// The halves of the address that follows the instruction.
    LowerAddress,
    UpperAddress,
    /// The halves of the argument at an index.
    LowerArgument(usize),
    UpperArgument(usize),
}

#[derive(Clone, Copy)]
#[repr(u32)]
pub(super) enum Test {
    Equal = libc::BPF_JEQ,
    Greater = libc::BPF_JGT,
    AtLeast = libc::BPF_JGE,
    HasAnyBit = libc::BPF_JSET,
}

pub(super) struct Assembler<'a> {
    instructions: &'a mut [sock_filter],
    length: usize,
}

pub(super) const EMPTY_INSTRUCTION: sock_filter = sock_filter { code: 0, jt: 0, jf: 0, k: 0 };

/// Marks a jump whose target is not known yet. No real one is as long.
const PENDING_DISTANCE: u8 = u8::MAX;

impl<'a> Assembler<'a> {
    pub(super) fn new(instructions: &'a mut [sock_filter]) -> Self {
        Self { instructions, length: 0 }
    }

    pub(super) fn get_program(&mut self) -> libc::sock_fprog {
        libc::sock_fprog { len: self.length as u16, filter: self.instructions.as_mut_ptr() }
    }

    fn emit_instruction(&mut self, code: u32, value: u32, true_distance: u8, false_distance: u8) {
        self.instructions[self.length] =
            sock_filter { code: code as u16, jt: true_distance, jf: false_distance, k: value };
        self.length += 1;
    }

    pub(super) fn load_field(&mut self, field: Field) {
        let offset = match field {
            Field::Number => offset_of!(seccomp_data, nr),
            Field::Architecture => offset_of!(seccomp_data, arch),
            Field::LowerAddress => offset_of!(seccomp_data, instruction_pointer),
            Field::UpperAddress => offset_of!(seccomp_data, instruction_pointer) + 4,
            Field::LowerArgument(index) => offset_of!(seccomp_data, args) + 8 * index,
            Field::UpperArgument(index) => offset_of!(seccomp_data, args) + 8 * index + 4,
        };
        self.emit_instruction(BPF_LD | BPF_W | BPF_ABS, offset as u32, 0, 0);
    }

    pub(super) fn apply_mask(&mut self, mask: u32) {
        self.emit_instruction(BPF_ALU | libc::BPF_AND | BPF_K, mask, 0, 0);
    }

    pub(super) fn shift_right(&mut self, bit_count: u32) {
        self.emit_instruction(BPF_ALU | libc::BPF_RSH | BPF_K, bit_count, 0, 0);
    }

    pub(super) fn return_action(&mut self, action: u32) {
        self.emit_instruction(BPF_RET | BPF_K, action, 0, 0);
    }

    pub(super) fn skip_instructions(&mut self, count: u32) {
        self.emit_instruction(BPF_JMP | libc::BPF_JA, count, 0, 0);
    }

    /// Skips `true_count` or `false_count` instructions. A negative `value` stands for its lower 32 bits.
    pub(super) fn branch_on(
        &mut self,
        test: Test,
        value: impl Into<i64>,
        true_count: u8,
        false_count: u8,
    ) {
        self.emit_instruction(
            BPF_JMP | test as u32 | BPF_K,
            value.into() as u32,
            true_count,
            false_count,
        );
    }

    /// Runs `emit`, which gets a count for [`Self::branch_on`] that leads to the end of its instructions.
    /// A nested block must not use the count of the outer one.
    pub(super) fn emit_block(&mut self, emit: impl FnOnce(&mut Self, u8)) {
        let start = self.length;
        emit(self, PENDING_DISTANCE);
        for (count, instruction) in
            self.instructions[start..self.length].iter_mut().rev().enumerate()
        {
            for distance in [&mut instruction.jt, &mut instruction.jf] {
                if *distance == PENDING_DISTANCE {
                    assert!(
                        count < PENDING_DISTANCE.into(),
                        "a jump cannot reach the end of its block"
                    );
                    *distance = count as u8;
                }
            }
        }
    }
}
