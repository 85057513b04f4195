//! Crashes or pauses a publisher at a chosen fault point.

use std::cell::Cell;
use std::rc::Rc;

use crate::error::Result;

type Handler = Box<dyn FnMut() -> Result<()>>;

thread_local! {
    static HANDLER: Cell<Option<Handler>> = const { Cell::new(None) };
}

pub fn reach_fault_point() -> Result<()> {
    // The handler is taken out, so that it can run another publisher.
    let Some(mut handler) = HANDLER.take() else { return Ok(()) };
    let result = handler();
    HANDLER.set(Some(handler));
    result
}

/// Runs `work`, calling `handler` at each of its fault points.
pub fn run_with_handler<T>(
    handler: impl FnMut() -> Result<()> + 'static,
    work: impl FnOnce() -> T,
) -> T {
    HANDLER.set(Some(Box::new(handler)));
    let result = work();
    HANDLER.take();
    result
}

/// Runs `work`, calling `fault` at fault point number `point_index`. Returns `None` if `work` has
/// fewer fault points.
pub fn run_with_fault<T>(
    point_index: usize,
    fault: impl FnOnce() -> Result<()> + 'static,
    work: impl FnOnce() -> T,
) -> Option<T> {
    let point_count = Rc::new(Cell::new(0));
    let (counter, mut fault) = (point_count.clone(), Some(fault));
    let handler = move || {
        let index = counter.replace(counter.get() + 1);
        fault.take_if(|_| index == point_index).map_or(Ok(()), |fault| fault())
    };
    let result = run_with_handler(handler, work);
    (point_count.get() > point_index).then_some(result)
}
