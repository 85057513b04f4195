//! Calls that can be completed from another stack, or in another process.

use std::arch::naked_asm;

/// The stack pointer of a [`call_with_context`] that has not returned. The callee-saved registers
/// lie above it.
#[repr(transparent)]
#[derive(Clone, Copy, Debug, Default)]
pub struct Context(pub usize);

/// Runs `function` on the stack that ends at `stack_top`, or on the current one. Returns its
/// result, or the value that is passed to [`resume_context`].
///
/// # Safety
/// Nothing else uses the stack at `stack_top`.
pub unsafe fn call_with_context<F: FnMut(Context) -> usize>(
    stack_top: Option<usize>,
    mut function: F,
) -> usize {
    extern "C" fn invoke_function<F: FnMut(Context) -> usize>(
        function: usize,
        context: Context,
    ) -> usize {
        // SAFETY: `function` is the address of the closure in the waiting caller's frame.
        unsafe { (*(function as *mut F))(context) }
    }
    // SAFETY: the caller provides the stack.
    unsafe {
        save_and_call(&raw mut function as usize, invoke_function::<F>, stack_top.unwrap_or(0))
    }
}

#[unsafe(naked)]
unsafe extern "C" fn save_and_call(
    argument: usize,
    function: extern "C" fn(usize, Context) -> usize,
    stack_top: usize,
) -> usize {
    naked_asm!(
        "push rbp", "push rbx", "push r12", "push r13", "push r14", "push r15",
        "mov rbx, rsp",
        "mov rax, rsi",
        "mov rsi, rsp",
        "test rdx, rdx",
        "cmovz rdx, rsp",
        "and rdx, -16",
        "mov rsp, rdx",
        "call rax",
        "mov rdi, rbx",
        "mov rsi, rax",
        "jmp {resume}",
        resume = sym resume_context,
    )
}

/// Makes the [`call_with_context`] of `context` return `value`.
///
/// # Safety
/// The stack of that call is intact from `context` on, and no thread uses it. The thread pointer
/// is the one that its caller expects. The frames of this thread are abandoned.
#[unsafe(naked)]
pub unsafe extern "C" fn resume_context(context: Context, value: usize) -> ! {
    naked_asm!(
        "mov rsp, rdi",
        "mov rax, rsi",
        "pop r15",
        "pop r14",
        "pop r13",
        "pop r12",
        "pop rbx",
        "pop rbp",
        "ret",
    )
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn call_on_another_stack_returns_or_is_resumed() {
        let stack = vec![0u8; 1 << 16];
        let range = stack.as_ptr() as usize..stack.as_ptr() as usize + stack.len();
        // SAFETY: only these calls use `stack`, and the resumed frame holds nothing to drop.
        let (address, value) = unsafe {
            let address = call_with_context(Some(range.end), |context| &raw const context as usize);
            (address, call_with_context(Some(range.end), |context| resume_context(context, 7)))
        };
        assert!(range.contains(&address));
        assert_eq!(value, 7);
    }
}
