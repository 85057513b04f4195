//! How a Rust program declares the memory that a checkpoint saves.

use std::borrow::Cow;
use std::collections::HashSet;

use bytemuck::Pod;

use crate::snapshot::RegionView;
use crate::{Error, Result};

/// The data that a rank carries from one step to the next.
///
/// A field that is not protected keeps an arbitrary earlier value after a rollback, so it must be a
/// constant or scratch space that each step overwrites before reading it.
///
/// ```
/// struct Model {
///     time: f64,
///     particles: Vec<[f64; 3]>,
///     scratch: Vec<f64>,
/// }
///
/// impl respare::State for Model {
///     fn list_regions<'a>(&'a mut self, regions: &mut respare::Regions<'a>) {
///         regions.protect_value("time", &mut self.time);
///         regions.protect_vec("particles", &mut self.particles);
///     }
/// }
/// ```
pub trait State {
    /// Names every protected field. It runs only when an epoch is saved or restored.
    fn list_regions<'a>(&'a mut self, regions: &mut Regions<'a>);
}

impl<T: Pod> State for Vec<T> {
    fn list_regions<'a>(&'a mut self, regions: &mut Regions<'a>) {
        regions.protect_vec("state", self);
    }
}

impl State for () {
    fn list_regions<'a>(&'a mut self, _regions: &mut Regions<'a>) {}
}

/// The protected fields of a [`State`]. Names must be unique.
pub struct Regions<'a> {
    entries: Vec<(Cow<'static, str>, Region<'a>)>,
}

impl<'a> Regions<'a> {
    /// Protects a vector. A restore sets its length to the saved length.
    pub fn protect_vec<T: Pod>(&mut self, name: impl Into<Cow<'static, str>>, vec: &'a mut Vec<T>) {
        self.entries.push((name.into(), Region::Resizable(vec)));
    }

    /// Protects a slice. A restore fails if the saved length differs.
    pub fn protect_slice<T: Pod>(
        &mut self,
        name: impl Into<Cow<'static, str>>,
        slice: &'a mut [T],
    ) {
        self.entries.push((name.into(), Region::Fixed(bytemuck::cast_slice_mut(slice))));
    }

    /// Protects one value.
    pub fn protect_value<T: Pod>(&mut self, name: impl Into<Cow<'static, str>>, value: &'a mut T) {
        self.protect_slice(name, std::slice::from_mut(value));
    }

    pub(crate) fn list(state: &'a mut impl State) -> Result<Self> {
        let mut regions = Self { entries: Vec::new() };
        state.list_regions(&mut regions);
        let mut names = HashSet::new();
        if let Some((name, _)) = regions.entries.iter().find(|(name, _)| !names.insert(name)) {
            return Err(Error::Usage(format!("two regions are named {name:?}; rename one")));
        }
        Ok(regions)
    }

    /// Gives each vector the size in bytes that `get_size` returns for its name, if any.
    pub(crate) fn resize_vectors(
        &mut self,
        mut get_size: impl FnMut(&str) -> Result<Option<usize>>,
    ) -> Result<()> {
        for (name, region) in &mut self.entries {
            if let Region::Resizable(vec) = region
                && let Some(size) = get_size(name)?
            {
                vec.resize_bytes(size);
            }
        }
        Ok(())
    }

    pub(crate) fn get_views(&mut self) -> Vec<RegionView<'_>> {
        let entries = self.entries.iter_mut();
        entries.map(|(name, region)| RegionView::from_slice(name, region.get_bytes())).collect()
    }
}

enum Region<'a> {
    Fixed(&'a mut [u8]),
    Resizable(&'a mut dyn Resizable),
}

impl Region<'_> {
    fn get_bytes(&mut self) -> &mut [u8] {
        match self {
            Self::Fixed(bytes) => bytes,
            Self::Resizable(vec) => vec.get_bytes(),
        }
    }
}

trait Resizable {
    fn get_bytes(&mut self) -> &mut [u8];
    /// Sets the length to the whole elements that fit in `byte_count`. The content is unspecified.
    fn resize_bytes(&mut self, byte_count: usize);
}

impl<T: Pod> Resizable for Vec<T> {
    fn get_bytes(&mut self) -> &mut [u8] {
        bytemuck::cast_slice_mut(self)
    }

    fn resize_bytes(&mut self, byte_count: usize) {
        if let Some(length) = byte_count.checked_div(size_of::<T>()) {
            self.resize(length, T::zeroed());
        }
    }
}
