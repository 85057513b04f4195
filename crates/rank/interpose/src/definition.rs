//! Exported functions, and the definitions that they hide.

use core::ffi::CStr;
use core::marker::PhantomData;
use core::sync::atomic::AtomicUsize;
use core::sync::atomic::Ordering::Relaxed;

/// Exports C functions. Each body calls the definition that it hides as `$next`, which is looked up
/// at the start of the process: a call of the loader takes its lock and discards the message of
/// `dlerror`. `fn first | second(...)` defines two functions with one body.
#[macro_export]
macro_rules! interpose {
    ($(fn $($name:ident)|+ ($($parameters:tt)*) -> $result:ty = |$next:ident| $body:expr;)*) => {$(
        $crate::define_functions!($($name)+; ($($parameters)*) -> $result, $next, $body);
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
    ($($name:ident)+; $parameters:tt -> $result:ty, $next:ident, $body:expr) => {$(
        $crate::define_functions!(@one $name $parameters -> $result, $next, $body);
    )+};
    (@one $name:ident($($parameter:ident: $type:ty),* $(,)?) -> $result:ty, $next:ident, $body:expr) => {
        #[unsafe(no_mangle)]
        // Like any other call of it, one from this library then goes to the first definition.
        #[inline(never)]
        #[allow(clippy::unused_unit, clippy::macro_metavars_in_unsafe, clippy::redundant_closure)]
        pub(crate) unsafe extern "C" fn $name($($parameter: $type),*) -> $result {
            $crate::declare_next! { static NEXT = fn $name($($type),*) -> $result; }
            // SAFETY: the application keeps the function's contract.
            unsafe {
                let $next = |$($parameter: $type),*| NEXT.get_function()($($parameter),*);
                $body
            }
        }
    };
}

/// The replaced functions that glibc defines twice, with the old version and one of the current definition.
/// Before glibc 2.36, `dlsym(RTLD_NEXT, ...)` returns the old one.
const REDEFINED_FUNCTIONS: [(&CStr, &CStr, &CStr); 15] = [
    (c"glob", c"GLIBC_2.2.5", c"GLIBC_2.27"),
    (c"glob64", c"GLIBC_2.2.5", c"GLIBC_2.27"),
    (c"lio_listio", c"GLIBC_2.2.5", c"GLIBC_2.4"),
    (c"lio_listio64", c"GLIBC_2.2.5", c"GLIBC_2.4"),
    (c"nftw", c"GLIBC_2.2.5", c"GLIBC_2.3.3"),
    (c"nftw64", c"GLIBC_2.2.5", c"GLIBC_2.3.3"),
    (c"posix_spawn", c"GLIBC_2.2.5", c"GLIBC_2.15"),
    (c"posix_spawnp", c"GLIBC_2.2.5", c"GLIBC_2.15"),
    (c"pthread_cond_timedwait", c"GLIBC_2.2.5", c"GLIBC_2.3.2"),
    (c"pthread_cond_wait", c"GLIBC_2.2.5", c"GLIBC_2.3.2"),
    (c"realpath", c"GLIBC_2.2.5", c"GLIBC_2.3"),
    (c"sched_getaffinity", c"GLIBC_2.3.3", c"GLIBC_2.3.4"),
    (c"sched_setaffinity", c"GLIBC_2.3.3", c"GLIBC_2.3.4"),
    (c"timer_create", c"GLIBC_2.2.5", c"GLIBC_2.3.3"),
    (c"timer_settime", c"GLIBC_2.2.5", c"GLIBC_2.3.3"),
];

/// Returns the address of the definition of `name` that follows this library's, or 0.
fn find_next_address(name: &CStr) -> usize {
    let _errno = crate::SavedErrno::save();
    // SAFETY: the arguments are strings.
    unsafe {
        let find_version =
            |version: &CStr| libc::dlvsym(libc::RTLD_NEXT, name.as_ptr(), version.as_ptr());
        // Only `dlsym` finds a definition without a version, such as that of a profiler.
        let mut address = libc::dlsym(libc::RTLD_NEXT, name.as_ptr());
        if let Some((_, old, current)) = REDEFINED_FUNCTIONS.iter().find(|row| row.0 == name)
            && address == find_version(old)
        {
            address = find_version(current);
        }
        // The program must not get the message of a failed lookup.
        libc::dlerror();
        address as usize
    }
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

/// The definition of a function that follows this library's, with the function pointer type `F`; see
/// [`declare_next!`](crate::declare_next).
pub struct NextFunction<F> {
    name: &'static CStr,
    address: AtomicUsize,
    function_type: PhantomData<F>,
}

#[cold]
fn resolve_address(name: &CStr, cache: &AtomicUsize) -> usize {
    let address = match find_next_address(name) {
        0 => report_missing_function as *const () as usize,
        address => address,
    };
    cache.store(address, Relaxed);
    address
}

impl<F: Copy> NextFunction<F> {
    /// # Safety
    /// `F` must be the type of a pointer to the function `name`, which ends with a zero byte.
    pub const unsafe fn new(name: &'static str) -> Self {
        assert!(size_of::<F>() == size_of::<usize>());
        Self { name: convert_name(name), address: AtomicUsize::new(0), function_type: PhantomData }
    }

    /// Call it in a constructor. A missing function is looked up again at its first use, since
    /// `dlopen` can add it.
    pub fn resolve_at_start(&self) {
        if self.address.load(Relaxed) == 0 {
            self.address.store(find_next_address(self.name), Relaxed);
        }
    }

    /// The constructor of another library can call a function before this library's has run.
    #[inline(always)]
    fn get_address(&self) -> usize {
        match self.address.load(Relaxed) {
            0 => resolve_address(self.name, &self.address),
            address => address,
        }
    }

    fn convert_address(address: usize) -> F {
        // SAFETY: `address` is that of a function, whose type `new` has been given.
        unsafe { core::mem::transmute_copy(&address) }
    }

    /// Without a definition, it returns a function that fails with `ENOSYS`.
    #[inline(always)]
    pub fn get_function(&self) -> F {
        Self::convert_address(self.get_address())
    }

    pub fn find_function(&self) -> Option<F> {
        let address = self.get_address();
        (address != report_missing_function as *const () as usize)
            .then(|| Self::convert_address(address))
    }

    /// Returns the result of an earlier lookup. It never calls the loader.
    pub fn get_cached_function(&self) -> Option<F> {
        let address = self.address.load(Relaxed);
        (address != 0).then(|| Self::convert_address(address))
    }
}

/// Declares a [`NextFunction`] for each C function, and looks it up at the start of the process. As in an
/// `extern` block, the signatures must be right.
#[macro_export]
macro_rules! declare_next {
    ($($visibility:vis static $variable:ident = fn $name:ident($($type:ty),*) $(-> $result:ty)?;)*) => {$(
        $visibility static $variable: $crate::NextFunction<unsafe extern "C" fn($($type),*) $(-> $result)?> = {
            extern "C" fn resolve_definition() {
                $variable.resolve_at_start();
            }
            #[used]
            #[unsafe(link_section = ".init_array.00200")]
            static CONSTRUCTOR: extern "C" fn() = resolve_definition;
            // SAFETY: the declaration has the signature of the function.
            unsafe { $crate::NextFunction::new(concat!(stringify!($name), "\0")) }
        };
    )*};
}
