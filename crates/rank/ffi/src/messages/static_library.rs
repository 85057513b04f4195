//! Hooks an MPICH that is linked into the executable, which calls its functions directly.
//!
//! This library has a weak reference to each function, so the linker exports those that the
//! executable contains, also from a stripped one. Their entries then jump to the hooks.

use std::io;
use std::sync::atomic::Ordering;

use iced_x86::{BlockEncoder, BlockEncoderOptions, Code, Decoder, DecoderOptions};
use iced_x86::{IcedError, Instruction, InstructionBlock};
use respare_image_abi::{JUMP_BYTES, map_code_near, patch_function_entries, protect_code};

use super::calls::Library;
use super::hooks::{create_hooks, get_linked_address};
use super::imports::find_object_path;

/// Holds the instructions that a jump replaces, and a jump to the next one.
const PROLOGUE_CAPACITY: usize = 64;
const MAX_INSTRUCTION_BYTES: usize = 15;

fn is_in_executable(address: usize) -> bool {
    find_object_path(address).is_some_and(|path| path.is_empty())
}

/// Returns one of the functions without a hook that [`Library`] calls.
fn find_function(name: &str) -> Option<usize> {
    macro_rules! find_among {
        ($($name:literal)*) => {
            match name {
                $($name => get_linked_address!($name),)*
                _ => 0,
            }
        };
    }
    let address = find_among!(
        "PMPI_Comm_rank" "PMPI_Request_get_status" "PMPI_Test_cancelled" "PMPI_Initialized"
        "PMPI_Comm_group" "PMPI_Comm_remote_group" "PMPI_Group_size" "PMPI_Group_translate_ranks"
        "PMPI_Group_free"
    );
    is_in_executable(address).then_some(address)
}

/// Returns code for the address `copy` that does what the function at `entry` does before its patch.
fn copy_prologue(entry: usize, copy: usize) -> Result<Vec<u8>, IcedError> {
    // SAFETY: the function is longer than a jump, and other code follows it in the executable.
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

/// Does nothing without a static MPICH, or a second time.
pub(super) fn hook_library() -> io::Result<()> {
    // Every MPICH function can call this one. Open MPI's functions call each other, and would count twice.
    if !is_in_executable(get_linked_address!("MPIR_Err_create_code"))
        || !Library::identify_static_mpich(find_function)
    {
        return Ok(());
    }
    let mut hooks = Vec::from_iter(create_hooks().into_values());
    hooks.retain(|hook| is_in_executable(hook.linked_address));
    let Some(first_hook) = hooks.first() else { return Ok(()) };
    let table_bytes = hooks.len() * PROLOGUE_CAPACITY;
    let table = map_code_near(first_hook.linked_address, table_bytes)?;
    for (hook, copy) in hooks.iter().zip((table..).step_by(PROLOGUE_CAPACITY)) {
        let code = copy_prologue(hook.linked_address, copy).map_err(io::Error::other)?;
        assert!(code.len() <= PROLOGUE_CAPACITY, "a prologue has {} bytes", code.len());
        // SAFETY: this part of the new table is writable and unused.
        unsafe { std::ptr::copy_nonoverlapping(code.as_ptr(), copy as *mut u8, code.len()) };
        hook.target.store(copy, Ordering::Release);
    }
    let patches = Vec::from_iter(hooks.iter().map(|hook| (hook.linked_address, hook.address)));
    // SAFETY: each hook takes the parameters of its function. This runs in a constructor or in
    // `respare_init`, when no other thread enters MPI.
    unsafe { protect_code(table, table_bytes).and_then(|()| patch_function_entries(&patches)) }
}
