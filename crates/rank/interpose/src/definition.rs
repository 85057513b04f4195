//! Exported functions, and the definitions that they hide.

use core::ffi::CStr;
use core::marker::PhantomData;
use core::sync::atomic::AtomicUsize;
use core::sync::atomic::Ordering::Relaxed;

/// Exports C functions. Each body calls the definition that it hides as `$next`, which is looked up
/// at the start of the process: the loader cannot be called in a signal handler, or while threads
/// are suspended. `fn first | second(...)` defines two functions with one body.
#[macro_export]
macro_rules! interpose {
    ($(
        fn $($name:ident)|+ ($($parameters:tt)*) -> $result:ty
        $(, version $version:literal)? = |$next:ident| $body:expr;
    )*) => {$(
        $crate::define_functions!(
            $($name)+; ($($parameters)*) -> $result, concat!($($version,)? "\0"), eager, $next, $body
        );
    )*};
}

/// Like [`interpose!`], but looks up each definition when it is first called, which keeps the start of a
/// process short.
#[macro_export]
macro_rules! interpose_lazily {
    ($(fn $($name:ident)|+ ($($parameters:tt)*) -> $result:ty = |$next:ident| $body:expr;)*) => {$(
        $crate::define_functions!($($name)+; ($($parameters)*) -> $result, "\0", lazy, $next, $body);
    )*};
}

/// Like [`interpose!`], for functions that never call the definition that they hide.
#[macro_export]
macro_rules! export {
    ($(fn $($name:ident)|+ ($($parameters:tt)*) -> $result:ty = $body:expr;)*) => {$(
        $crate::export!(@each $($name)+; ($($parameters)*) -> $result, $body);
    )*};
    (@each $($name:ident)+; $parameters:tt -> $result:ty, $body:expr) => {$(
        #[unsafe(no_mangle)]
        // Like any other call of it, one from this library then goes to the first definition.
        #[inline(never)]
        #[allow(unused_unsafe, clippy::unused_unit, clippy::macro_metavars_in_unsafe)]
        pub(crate) unsafe extern "C" fn $name $parameters -> $result {
            // SAFETY: the application keeps the function's contract.
            unsafe { $body }
        }
    )+};
}

#[doc(hidden)]
#[macro_export]
macro_rules! define_functions {
    ($($name:ident)+; $parameters:tt -> $result:ty, $version:expr, $mode:tt, $next:ident, $body:expr) => {$(
        $crate::define_functions!(@one $name $parameters -> $result, $version, $mode, $next, $body);
    )+};
    (
        @one $name:ident($($parameter:ident: $type:ty),* $(,)?) -> $result:ty,
        $version:expr, $mode:tt, $next:ident, $body:expr
    ) => {
        #[unsafe(no_mangle)]
        // Like any other call of it, one from this library then goes to the first definition.
        #[inline(never)]
        #[allow(clippy::unused_unit, clippy::macro_metavars_in_unsafe, clippy::redundant_closure)]
        pub(crate) unsafe extern "C" fn $name($($parameter: $type),*) -> $result {
            type Function = unsafe extern "C" fn($($type),*) -> $result;
            static NEXT: $crate::NextDefinition =
                $crate::NextDefinition::new(concat!(stringify!($name), "\0"), $version);
            // SAFETY: the hidden definition has this signature, and the application keeps the
            // function's contract.
            unsafe {
                let $next = $crate::define_functions!(@$mode NEXT, Function, ($($parameter: $type),*));
                $body
            }
        }
    };
    (@lazy $definition:ident, $function:ty, ($($parameter:ident: $type:ty),*)) => {
        |$($parameter: $type),*| {
            ::core::mem::transmute::<usize, $function>($definition.get_address())($($parameter),*)
        }
    };
    (@eager $definition:ident, $function:ty, $parameters:tt) => {{
        #[used]
        #[unsafe(link_section = ".init_array.00200")]
        static RESOLVE: extern "C" fn() = {
            extern "C" fn resolve_definition() {
                $definition.get_address();
            }
            resolve_definition
        };
        ::core::mem::transmute::<usize, $function>($definition.get_address())
    }};
}

/// The address of the definition of a symbol that follows this library's.
pub struct NextDefinition {
    name: &'static CStr,
    version: &'static CStr,
    address: AtomicUsize,
}

extern "C" fn report_missing_function() -> isize {
    crate::set_errno(libc::ENOSYS);
    -1
}

const fn convert_name(name: &'static str) -> &'static CStr {
    match CStr::from_bytes_with_nul(name.as_bytes()) {
        Ok(name) => name,
        Err(_) => panic!("the name must end with a zero byte"),
    }
}

impl NextDefinition {
    /// Both strings end with a zero byte. An empty `version` selects the default one.
    pub const fn new(name: &'static str, version: &'static str) -> Self {
        Self {
            name: convert_name(name),
            version: convert_name(version),
            address: AtomicUsize::new(0),
        }
    }

    /// Without a definition, it returns the address of a function that fails with `ENOSYS`.
    #[inline(always)]
    pub fn get_address(&self) -> usize {
        match self.address.load(Relaxed) {
            0 => self.resolve_address(),
            address => address,
        }
    }

    #[cold]
    fn resolve_address(&self) -> usize {
        // SAFETY: both are strings.
        let address = unsafe {
            if self.version.is_empty() {
                libc::dlsym(libc::RTLD_NEXT, self.name.as_ptr())
            } else {
                libc::dlvsym(libc::RTLD_NEXT, self.name.as_ptr(), self.version.as_ptr())
            }
        };
        let fallback = report_missing_function as *const () as usize;
        let address = if address.is_null() { fallback } else { address as usize };
        self.address.store(address, Relaxed);
        address
    }
}

/// A [`NextDefinition`] with the function pointer type `F`; see [`declare_next!`](crate::declare_next).
pub struct NextFunction<F>(NextDefinition, PhantomData<F>);

impl<F: Copy> NextFunction<F> {
    /// # Safety
    /// `F` must be the type of a pointer to the function `name`, which ends with a zero byte.
    pub const unsafe fn new(name: &'static str) -> Self {
        assert!(size_of::<F>() == size_of::<usize>());
        Self(NextDefinition::new(name, "\0"), PhantomData)
    }

    fn convert_address(address: usize) -> F {
        // SAFETY: `address` is that of a function, whose type `new` has been given.
        unsafe { core::mem::transmute_copy(&address) }
    }

    /// Without a definition, it returns a function that fails with `ENOSYS`.
    #[inline(always)]
    pub fn get_function(&self) -> F {
        Self::convert_address(self.0.get_address())
    }

    pub fn find_function(&self) -> Option<F> {
        let address = self.0.get_address();
        (address != report_missing_function as *const () as usize)
            .then(|| Self::convert_address(address))
    }

    /// Returns the result of an earlier lookup. It never calls the loader.
    pub fn get_cached_function(&self) -> Option<F> {
        let address = self.0.address.load(Relaxed);
        (address != 0).then(|| Self::convert_address(address))
    }
}

/// Declares a [`NextFunction`] for each C function. As in an `extern` block, the signatures must be right.
#[macro_export]
macro_rules! declare_next {
    ($($visibility:vis static $variable:ident = fn $name:ident($($type:ty),*) $(-> $result:ty)?;)*) => {$(
        $visibility static $variable: $crate::NextFunction<unsafe extern "C" fn($($type),*) $(-> $result)?> =
            // SAFETY: the declaration has the signature of the function.
            unsafe { $crate::NextFunction::new(concat!(stringify!($name), "\0")) };
    )*};
}
