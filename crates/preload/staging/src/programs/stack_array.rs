//! Arrays whose length is known only at run time, on the stack.

use core::mem::MaybeUninit;
use core::slice;

use crate::Opaque;
use crate::environment::StringList;

// SAFETY: `c/support.c` calls `function` once, with `context` and with `word_count` words.
unsafe extern "C" {
    fn call_with_stack_words(
        word_count: usize,
        context: Opaque,
        function: unsafe extern "C" fn(Opaque, Opaque),
    );
}

/// Calls `function` with an array of at most `capacity` of the `items`.
pub(crate) fn with_stack_array<T: Copy, R>(
    capacity: usize,
    items: impl Iterator<Item = T>,
    function: impl FnOnce(&mut [T]) -> R,
) -> R {
    unsafe extern "C" fn call_closure(context: Opaque, words: Opaque) {
        // SAFETY: `context` points to the reference below.
        unsafe { (*context.cast::<&mut dyn FnMut(Opaque)>())(words) }
    }
    const { assert!(align_of::<T>() <= align_of::<usize>()) };
    let mut inputs = Some((items, function));
    let mut result = None;
    let mut closure: &mut dyn FnMut(Opaque) = &mut |words| {
        // SAFETY: the words have room for `capacity` items, and are aligned for them.
        let array = unsafe { slice::from_raw_parts_mut(words.cast::<MaybeUninit<T>>(), capacity) };
        result = inputs.take().map(|(items, function)| {
            let length = array
                .iter_mut()
                .zip(items)
                .map(|(target, item)| target.write(item))
                .fold(0, |count, _| count + 1);
            // SAFETY: the first `length` items have been written.
            function(unsafe { array[..length].assume_init_mut() })
        });
    };
    let word_count = (capacity * size_of::<T>()).div_ceil(size_of::<usize>());
    // SAFETY: `call_closure` expects this context.
    unsafe { call_with_stack_words(word_count, (&raw mut closure).cast(), call_closure) };
    result.expect("the closure has run")
}

/// Calls `function` with a list of `strings`.
pub(super) fn with_string_list<'a, R>(
    strings: impl Iterator<Item = &'a core::ffi::CStr> + Clone,
    function: impl FnOnce(StringList) -> R,
) -> R {
    let count = strings.clone().count();
    let pointers = strings.take(count).map(|string| string.as_ptr()).chain([core::ptr::null()]);
    with_stack_array(count + 1, pointers, |array| {
        // SAFETY: the array ends with a null pointer, and the strings outlive the call.
        function(unsafe { StringList::from_pointer(array.as_ptr()) })
    })
}
