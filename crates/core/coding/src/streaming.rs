//! Copies with non-temporal stores, which neither read the destination nor evict cached data.

pub(crate) const CACHE_LINE_BYTES: usize = 64;

/// Copies `source` to `destination`, bypassing the cache. Any alignment is allowed.
///
/// # Panics
/// If the lengths differ.
pub fn copy_streaming(source: &[u8], destination: &mut [u8]) {
    StreamingStores.copy(source, destination);
}

/// A scope of non-temporal stores. Dropping it orders them before all later memory accesses.
pub(crate) struct StreamingStores;

#[cfg(target_arch = "x86_64")]
impl StreamingStores {
    /// The caller must not access `destination` again before `self` is dropped.
    pub(crate) fn copy(&self, source: &[u8], destination: &mut [u8]) {
        use std::arch::x86_64::{
            __m128i, _MM_HINT_T1, _mm_loadu_si128, _mm_prefetch, _mm_stream_si128,
        };

        /// Hardware prefetchers stop at page boundaries and while a block is checksummed.
        const PREFETCH_DISTANCE_BYTES: usize = 4096;

        assert_eq!(source.len(), destination.len(), "source and destination lengths differ");
        let head_bytes = destination.as_ptr().align_offset(CACHE_LINE_BYTES).min(source.len());
        destination[..head_bytes].copy_from_slice(&source[..head_bytes]);
        let (source_lines, source_tail) = source[head_bytes..].as_chunks::<CACHE_LINE_BYTES>();
        let (lines, tail) = destination[head_bytes..].as_chunks_mut::<CACHE_LINE_BYTES>();
        for (source_line, line) in source_lines.iter().zip(lines) {
            let ahead = source_line.as_ptr().wrapping_add(PREFETCH_DISTANCE_BYTES);
            // SAFETY: SSE is part of x86-64, and a prefetch of any address is harmless.
            unsafe { _mm_prefetch::<_MM_HINT_T1>(ahead.cast()) };
            for index in 0..CACHE_LINE_BYTES / size_of::<__m128i>() {
                // SAFETY: SSE2 is part of x86-64. Both vectors lie inside their lines, and `line`
                // is aligned to a cache line.
                unsafe {
                    let vector = _mm_loadu_si128(source_line.as_ptr().cast::<__m128i>().add(index));
                    _mm_stream_si128(line.as_mut_ptr().cast::<__m128i>().add(index), vector);
                }
            }
        }
        tail.copy_from_slice(source_tail);
    }
}

#[cfg(target_arch = "x86_64")]
impl Drop for StreamingStores {
    fn drop(&mut self) {
        // SAFETY: SSE is part of x86-64.
        unsafe { std::arch::x86_64::_mm_sfence() }
    }
}

#[cfg(not(target_arch = "x86_64"))]
impl StreamingStores {
    /// Arm cores detect sequential writes and stop allocating cache lines for them.
    pub(crate) fn copy(&self, source: &[u8], destination: &mut [u8]) {
        destination.copy_from_slice(source);
    }
}
