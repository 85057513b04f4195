//! A call of the application, and its translation for the lower half.

use std::ffi::CStr;

use crate::abi::{self, Handle, Kind, RealHandle, Status};
use crate::function::{Error, Function, MAX_ARGUMENT_COUNT, Outcome};
use crate::state::{State, lock_state, lock_state_for_query};
use crate::{error_handler, predefined, topology};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Parameter {
    Integer,
    /// A pointer or a 64-bit integer.
    Word,
    Weights,
    Handle(Kind),
    NewHandle(Kind),
    HandleReference(Kind),
    Array {
        element_size: usize,
        length_index: usize,
    },
    Datatypes(Length),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Length {
    Argument(usize),
    Destinations,
    Sources,
}

impl Parameter {
    /// Extends a 32-bit argument, whose register has an undefined upper half.
    #[inline(always)]
    pub(crate) fn decode(self, word: usize) -> Argument {
        Argument(match self {
            Self::Integer => word as i32 as usize,
            Self::Handle(kind) if !kind.is_pointer() => word as u32 as usize,
            _ => word,
        })
    }
}

/// An argument that the application has passed.
///
/// # Safety
/// The unsafe methods dereference it. The MPI standard must declare the argument as a pointer to the
/// accessed type, with room for the accessed elements.
#[derive(Clone, Copy, Debug)]
pub struct Argument(usize);

impl Argument {
    /// Stands for `MPI_STATUS_IGNORE` and for absent optional arguments.
    pub const NULL: Self = Self(0);

    #[inline(always)]
    pub fn get_word(self) -> usize {
        self.0
    }

    #[inline(always)]
    pub fn get_integer(self) -> i32 {
        self.0 as i32
    }

    /// Returns a count of either width.
    #[inline(always)]
    pub fn get_count(self) -> i64 {
        self.0 as i64
    }

    /// Returns the length of an array, which is 0 for a negative count.
    #[inline(always)]
    pub fn get_length(self) -> usize {
        self.get_count().max(0) as usize
    }

    pub(crate) unsafe fn get_string<'a>(self) -> &'a CStr {
        // SAFETY: the caller's obligation is the same.
        unsafe { CStr::from_ptr(self.0 as *const _) }
    }

    pub(crate) unsafe fn get_slice<'a, T>(self, length: usize) -> &'a [T] {
        // SAFETY: the caller's obligation is the same.
        if length == 0 { &[] } else { unsafe { std::slice::from_raw_parts(self.0 as _, length) } }
    }

    #[inline(always)]
    pub(crate) unsafe fn read<T>(self) -> T {
        // SAFETY: the caller's obligation is the same.
        unsafe { (self.0 as *const T).read_unaligned() }
    }

    #[inline(always)]
    pub(crate) unsafe fn write<T>(self, value: T) {
        // SAFETY: the caller's obligation is the same.
        unsafe { self.write_element(0, value) };
    }

    #[inline(always)]
    pub(crate) unsafe fn write_element<T>(self, index: usize, value: T) {
        // SAFETY: the caller's obligation is the same.
        unsafe { (self.0 as *mut T).add(index).write_unaligned(value) }
    }

    #[inline(always)]
    pub(crate) unsafe fn write_flag(self, value: bool) {
        // SAFETY: the caller's obligation is the same.
        unsafe { self.write(i32::from(value)) };
    }

    #[inline(always)]
    pub(crate) unsafe fn read_handle(self, kind: Kind, index: usize) -> Handle {
        // SAFETY: the caller's obligation is the same.
        unsafe { kind.read(self.0, index) }
    }

    #[inline(always)]
    pub(crate) unsafe fn write_handle(self, kind: Kind, index: usize, handle: Handle) {
        // SAFETY: the caller's obligation is the same.
        unsafe { kind.write(self.0, index, handle) }
    }

    /// See [`Status::write`].
    #[inline(always)]
    pub(crate) unsafe fn write_status(self, index: usize, status: Status, error: Option<i32>) {
        // SAFETY: the caller's obligation is the same.
        unsafe { status.write(self.0, index, error) }
    }
}

#[derive(Clone, Copy)]
pub struct Call<'a> {
    pub function: Function,
    pub arguments: &'a [Argument],
}

impl Call<'_> {
    /// Returns the first `N` arguments.
    #[inline(always)]
    pub fn get_arguments<const N: usize>(self) -> [Argument; N] {
        *self.arguments.first_chunk().expect("the table agrees with the handler")
    }

    /// Returns the last `N` arguments.
    #[inline(always)]
    pub fn get_last_arguments<const N: usize>(self) -> [Argument; N] {
        *self.arguments.last_chunk().expect("the table agrees with the handler")
    }

    #[inline(always)]
    pub fn list_parameters(self) -> impl Iterator<Item = (Parameter, Argument)> {
        self.function.get_parameters().iter().copied().zip(self.arguments.iter().copied())
    }

    /// Returns the first argument that is declared as `parameter`.
    #[inline(always)]
    pub fn find_argument(self, parameter: Parameter) -> Option<Argument> {
        self.list_parameters().find(|(other, _)| *other == parameter).map(|(_, argument)| argument)
    }

    /// Returns the first argument that is a handle of this kind, or else the null handle.
    #[inline(always)]
    pub fn get_handle(self, kind: Kind) -> Handle {
        self.find_argument(Parameter::Handle(kind)).map_or(kind.get_null(), Argument::get_word)
    }

    /// Returns the handle that the first argument is or points to.
    pub fn get_object(self) -> (Kind, Handle) {
        match self.list_parameters().next() {
            Some((Parameter::Handle(kind), argument)) => (kind, argument.0),
            Some((Parameter::HandleReference(kind), argument)) => {
                // SAFETY: `argument` points to handles of this kind.
                (kind, unsafe { argument.read_handle(kind, 0) })
            }
            _ => unreachable!("{:?} does not begin with a handle", self.function),
        }
    }

    /// Returns the elements of `array`, an argument that is declared as `Parameter::Datatypes`.
    fn list_datatypes(self, state: &State, length: Length, array: Argument) -> Vec<Handle> {
        let length = match length {
            _ if array.0 == 0 => 0,
            Length::Argument(index) => self.arguments[index].get_length(),
            Length::Destinations if self.arguments[0].0 == abi::get_in_place() => 0,
            _ => topology::count_peers(state, self, length),
        };
        // SAFETY: `array` points to handles of this kind.
        (0..length).map(|index| unsafe { array.read_handle(Kind::Datatype, index) }).collect()
    }
}

/// What a handler can return.
pub trait ReturnValue<T> {
    /// `get_call` runs only after an error, so the arguments can otherwise stay in registers.
    fn finish<const N: usize>(self, get_call: impl FnOnce() -> (Function, [Argument; N])) -> T;
}

impl ReturnValue<usize> for Outcome {
    #[inline(always)]
    fn finish<const N: usize>(self, get_call: impl FnOnce() -> (Function, [Argument; N])) -> usize {
        let Err(error) = self else { return 0 };
        let (function, arguments) = get_call();
        error_handler::report_call_error(Call { function, arguments: &arguments }, error) as usize
    }
}

impl<T> ReturnValue<T> for T {
    #[inline(always)]
    fn finish<const N: usize>(self, _: impl FnOnce() -> (Function, [Argument; N])) -> T {
        self
    }
}

#[inline(always)]
fn translate_argument(
    state: &State,
    call: Call,
    parameter: Parameter,
    argument: Argument,
    arrays: &mut Vec<Vec<usize>>,
) -> usize {
    match parameter {
        Parameter::Handle(kind) => state.get_real(kind, argument.0),
        Parameter::Weights => predefined::translate_weights(argument.0),
        Parameter::Datatypes(length) => {
            add_datatypes(state, &call.list_datatypes(state, length, argument), arrays)
        }
        _ => argument.0,
    }
}

/// Returns the address of the new array of real handles.
fn add_datatypes(state: &State, handles: &[Handle], arrays: &mut Vec<Vec<usize>>) -> usize {
    let handles = handles.iter().map(|&handle| state.get_real(Kind::Datatype, handle));
    arrays.push_mut(Kind::Datatype.pack(handles)).as_ptr() as usize
}

/// A call with real handles. It is valid only while the state is locked.
pub struct RealCall {
    pub function: Function,
    pub words: [usize; MAX_ARGUMENT_COUNT],
    /// The arrays to which `words` point.
    pub arrays: Vec<Vec<usize>>,
}

impl RealCall {
    /// Translates the input handles. Handles that the call returns need [`Self::redirect`].
    #[inline(always)]
    pub fn translate(state: &State, call: Call) -> Self {
        let (parameters, mut arrays) = (call.function.get_parameters(), Vec::new());
        // In a wrapper the parameters are constants, and unrolling lets the compiler use that.
        macro_rules! translate_each {
            ($($index:literal)*) => {[$(
                match (parameters.get($index), call.arguments.get($index)) {
                    (Some(&parameter), Some(&argument)) => translate_argument(state, call, parameter, argument, &mut arrays),
                    _ => 0,
                }
            ),*]};
        }
        Self {
            function: call.function,
            words: translate_each!(0 1 2 3 4 5 6 7 8 9 10 11 12),
            arrays,
        }
    }

    /// Replaces the first argument that is declared as `parameter`.
    #[inline(always)]
    pub fn redirect(&mut self, parameter: Parameter, word: usize) {
        if let Some(index) = self.function.get_parameters().iter().position(|&p| p == parameter) {
            self.words[index] = word;
        }
    }

    #[inline(always)]
    pub fn get_words(&self) -> &[usize] {
        &self.words[..self.function.get_parameters().len()]
    }

    #[inline(always)]
    pub fn run(&self) -> Outcome {
        self.function.call(self.get_words())
    }

    /// Runs a call that returns a handle of this kind.
    #[inline(always)]
    pub fn create(&mut self, kind: Kind) -> Outcome<RealHandle> {
        let mut real: RealHandle = 0;
        self.redirect(Parameter::NewHandle(kind), &raw mut real as usize);
        self.run().map(|()| real)
    }
}

enum RecordedArgument {
    Word(usize),
    Handle(Kind, Handle),
    Array(Box<[u8]>),
    Datatypes(Vec<Handle>),
}

/// A call that can be repeated after a restore. It keeps the objects among its arguments alive.
pub struct RecordedCall {
    pub function: Function,
    arguments: Vec<RecordedArgument>,
}

impl RecordedCall {
    /// Records a call that has succeeded. An info argument is replaced by `MPI_INFO_NULL`.
    pub fn record(state: &mut State, call: Call) -> Self {
        let arguments = call.list_parameters().map(|(parameter, argument)| match parameter {
            Parameter::Handle(Kind::Info) => {
                RecordedArgument::Handle(Kind::Info, Kind::Info.get_null())
            }
            Parameter::Handle(kind) => {
                RecordedArgument::Handle(kind, state.retain_or_null(kind, argument.0))
            }
            Parameter::Array { element_size, length_index } => {
                let size = element_size * call.arguments[length_index].get_length();
                // SAFETY: `argument` is an input array of this length.
                RecordedArgument::Array(unsafe { argument.get_slice(size) }.into())
            }
            Parameter::Datatypes(length) => {
                let handles = call.list_datatypes(state, length, argument).into_iter();
                let handles = handles.map(|handle| state.retain_or_null(Kind::Datatype, handle));
                RecordedArgument::Datatypes(handles.collect())
            }
            _ => RecordedArgument::Word(argument.0),
        });
        Self { function: call.function, arguments: arguments.collect() }
    }

    /// Returns the handles among the arguments, in their order.
    pub fn list_objects(&self) -> impl Iterator<Item = (Kind, Handle)> {
        self.arguments.iter().flat_map(|argument| {
            let (kind, handles) = match argument {
                RecordedArgument::Handle(kind, handle) => (*kind, std::slice::from_ref(handle)),
                RecordedArgument::Datatypes(handles) => (Kind::Datatype, &handles[..]),
                _ => (Kind::Datatype, &[][..]),
            };
            handles.iter().map(move |&handle| (kind, handle))
        })
    }

    pub fn translate(&self, state: &State) -> RealCall {
        let mut real = RealCall { function: self.function, words: [0; _], arrays: Vec::new() };
        for (index, argument) in self.arguments.iter().enumerate() {
            real.words[index] = match argument {
                RecordedArgument::Word(word) => *word,
                RecordedArgument::Handle(kind, handle) => state.get_real(*kind, *handle),
                RecordedArgument::Datatypes(handles) => {
                    add_datatypes(state, handles, &mut real.arrays)
                }
                RecordedArgument::Array(bytes) => {
                    // The copy has the alignment that the elements need.
                    let words = bytes.chunks(8).map(|chunk| {
                        chunk.iter().rev().fold(0, |word, &byte| word << 8 | usize::from(byte))
                    });
                    real.arrays.push_mut(words.collect()).as_ptr() as usize
                }
            };
        }
        real
    }

    pub fn release(self, state: &mut State) {
        self.list_objects().for_each(|(kind, handle)| state.release(kind, handle));
    }
}

/// Ends the job unless an object was created again after a restore.
pub fn require_recreated(function: Function, outcome: Outcome<RealHandle>) -> RealHandle {
    outcome.unwrap_or_else(|Error { code, .. }| {
        let name = function.get_name();
        respare_image::fail_unsupported(&format!("got error {code} from MPI_{name} in a restore"))
    })
}

/// Handles a local call that creates no object, or one that can be read back from the lower half.
#[inline(always)]
pub fn forward(call: Call) -> Outcome {
    match (call.function.get_parameters().last(), call.arguments.last()) {
        (Some(&Parameter::NewHandle(kind)), Some(result)) => {
            let mut state = lock_state();
            let real = RealCall::translate(&state, call).create(kind)?;
            // SAFETY: `result` receives a handle of this kind.
            unsafe { result.write_handle(kind, 0, state.adopt(kind, real)) };
            Ok(())
        }
        // Without the lock, an MPI call of the user operation would wait for a cut that waits for this call.
        _ if matches!(call.function, Function::Reduce_local | Function::Reduce_local_c) => {
            let state = lock_state();
            RealCall::translate(&state, call).run()
        }
        _ => {
            let state = lock_state_for_query();
            let _section = respare_image::CriticalSection::enter();
            let real_call = RealCall::translate(&state, call);
            let _state = (!state.is_borrowed()).then_some(state);
            real_call.run()
        }
    }
}

/// Handles a local call that returns a value instead of an error code.
pub fn forward_for_value(call: Call) -> usize {
    let state = lock_state();
    call.function.call_for_word(RealCall::translate(&state, call).get_words())
}

/// Frees an object that has no attributes.
pub fn free_object(call: Call) -> Outcome {
    let (mut state, (kind, handle)) = (lock_state(), call.get_object());
    if handle == kind.get_null() {
        return Err(Error::new(abi::get_argument_error()));
    }
    state.release(kind, handle);
    // SAFETY: argument 0 receives a handle of this kind.
    unsafe { call.arguments[0].write_handle(kind, 0, kind.get_null()) };
    Ok(())
}
