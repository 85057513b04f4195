//! Puts a jump to its hook at the entry of each MPI function.
//!
//! That covers the calls which no symbol can redirect: those of an executable to a static MPI, and
//! those through an address that the program has stored before the hooks were installed.

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;
use std::sync::atomic::Ordering;

use iced_x86::{BlockEncoder, BlockEncoderOptions, Code, Decoder, DecoderOptions};
use iced_x86::{IcedError, Instruction, InstructionBlock};
use respare_image_abi::{JUMP_BYTES, map_code_near, patch_function_entries, protect_code};

use super::hooks::Hook;

/// The length of the result of [`encode_dispatch`].
const DISPATCH_BYTES: usize = 37;
/// Holds the dispatch, the instructions that the jump replaces, and a jump to the next one.
const SLOT_BYTES: usize = 96;
const MAX_INSTRUCTION_BYTES: usize = 15;

/// Returns code that jumps to `hook`, but falls through if the return address is in `exempt_callers`.
fn encode_dispatch(hook: usize, exempt_callers: &Range<usize>) -> io::Result<Vec<u8>> {
    let length = i32::try_from(exempt_callers.len()).map_err(io::Error::other)?;
    let instructions: [&[u8]; 8] = [
        // mov r11, -start
        &[0x49, 0xbb],
        &exempt_callers.start.wrapping_neg().to_le_bytes(),
        // add r11, [rsp]
        &[0x4c, 0x03, 0x1c, 0x24],
        // cmp r11, length
        &[0x49, 0x81, 0xfb],
        &length.to_le_bytes(),
        // jb past the address; jmp [rip], followed by the address
        &[0x72, 14],
        &[0xff, 0x25, 0, 0, 0, 0],
        &hook.to_le_bytes(),
    ];
    Ok(instructions.concat())
}

/// Returns code for the address `copy` that does what the function at `entry` does before its patch.
fn copy_prologue(entry: usize, copy: usize) -> Result<Vec<u8>, IcedError> {
    // SAFETY: the function is longer than a jump, and other code follows it in its object.
    let code = unsafe {
        std::slice::from_raw_parts(entry as *const u8, JUMP_BYTES - 1 + MAX_INSTRUCTION_BYTES)
    };
    let mut decoder = Decoder::with_ip(64, code, entry as u64, DecoderOptions::NONE);
    let mut instructions = Vec::new();
    while decoder.position() < JUMP_BYTES {
        instructions.push(decoder.decode());
    }
    instructions.push(Instruction::with_branch(Code::Jmp_rel32_64, decoder.ip())?);
    let block = InstructionBlock::new(&instructions, copy as u64);
    Ok(BlockEncoder::encode(64, block, BlockEncoderOptions::NONE)?.code_buffer)
}

/// Patches the functions of `hooks`, which are in one object, and gives each hook a target that bypasses
/// the patch. Calls from the addresses `exempt_callers` bypass it too.
pub(super) fn patch_entries<'a>(
    hooks: impl IntoIterator<Item = &'a Hook>,
    exempt_callers: Range<usize>,
) -> io::Result<()> {
    // `MPI_Send` is usually an alias of `PMPI_Send`.
    let mut hooks_by_entry = BTreeMap::<usize, Vec<&Hook>>::new();
    for hook in hooks {
        hooks_by_entry.entry(hook.entry).or_default().push(hook);
    }
    let Some(&first_entry) = hooks_by_entry.keys().next() else { return Ok(()) };
    let table_bytes = hooks_by_entry.len() * SLOT_BYTES;
    let table = map_code_near(first_entry, table_bytes)?;
    let patches = Vec::from_iter(hooks_by_entry.keys().copied().zip((table..).step_by(SLOT_BYTES)));
    for (&(entry, slot), aliases) in patches.iter().zip(hooks_by_entry.values()) {
        let mut code = encode_dispatch(aliases[0].address, &exempt_callers)?;
        assert_eq!(code.len(), DISPATCH_BYTES);
        code.extend(copy_prologue(entry, slot + DISPATCH_BYTES).map_err(io::Error::other)?);
        assert!(code.len() <= SLOT_BYTES, "a slot needs {} bytes", code.len());
        // SAFETY: this part of the new table is writable and unused.
        unsafe { std::ptr::copy_nonoverlapping(code.as_ptr(), slot as *mut u8, code.len()) };
        aliases.iter().for_each(|hook| hook.target.store(slot + DISPATCH_BYTES, Ordering::Release));
    }
    // SAFETY: each hook takes the parameters of its function. This runs in a constructor or in
    // `respare_init`, when no other thread enters MPI.
    unsafe { protect_code(table, table_bytes).and_then(|()| patch_function_entries(&patches)) }
}
