//! Lines in AVX2 and AVX-512 registers.
//!
//! The line types are private, and are used only by functions that have their target features. So
//! every intrinsic in their methods is available.

use std::arch::x86_64::*;
use std::mem::transmute;

use super::page::{DIGIT_BIAS, LINE_BYTES, Line, Page, Record, pack_page, unpack_page};

#[target_feature(enable = "avx512bw,avx512vbmi2,popcnt")]
pub(super) fn pack_avx512(page: &Page, record: &mut Record) -> usize {
    pack_page::<Avx512Line>(page, record)
}

#[target_feature(enable = "avx512bw,avx512vbmi2,popcnt")]
pub(super) fn unpack_avx512(record: &Record, page: &mut Page) -> usize {
    unpack_page::<Avx512Line>(record, page)
}

#[target_feature(enable = "avx2,popcnt")]
pub(super) fn pack_avx2(page: &Page, record: &mut Record) -> usize {
    pack_page::<Avx2Line>(page, record)
}

#[target_feature(enable = "avx2,popcnt")]
pub(super) fn unpack_avx2(record: &Record, page: &mut Page) -> usize {
    unpack_page::<Avx2Line>(record, page)
}

/// Hardware prefetchers stop at page boundaries.
#[inline(always)]
pub(super) fn prefetch_line(address: *const u8) {
    // SAFETY: SSE is part of x86-64, and a prefetch of any address is harmless.
    unsafe { _mm_prefetch::<_MM_HINT_T1>(address.cast()) }
}

#[derive(Clone, Copy)]
struct Avx512Line(__m512i);

impl Line for Avx512Line {
    #[inline(always)]
    fn load_bytes(bytes: &[u8; LINE_BYTES]) -> Self {
        // SAFETY: any bytes are a valid vector.
        Self(unsafe { transmute::<[u8; LINE_BYTES], __m512i>(*bytes) })
    }

    #[inline(always)]
    fn store_bytes(self, bytes: &mut [u8; LINE_BYTES]) {
        // SAFETY: a vector has no padding.
        *bytes = unsafe { transmute::<__m512i, [u8; LINE_BYTES]>(self.0) };
    }

    #[inline(always)]
    fn subtract_words(self, other: Self) -> Self {
        // SAFETY: see the module's comment.
        Self(unsafe { _mm512_sub_epi64(self.0, other.0) })
    }

    #[inline(always)]
    fn convert_to_signed_digits(self) -> Self {
        // SAFETY: see the module's comment.
        unsafe {
            let bias = _mm512_set1_epi64(DIGIT_BIAS as i64);
            Self(_mm512_xor_si512(_mm512_add_epi64(self.0, bias), bias))
        }
    }

    #[inline(always)]
    fn interleave_bytes(self, other: Self) -> [Self; 2] {
        // SAFETY: see the module's comment.
        unsafe {
            [
                Self(_mm512_unpacklo_epi8(self.0, other.0)),
                Self(_mm512_unpackhi_epi8(self.0, other.0)),
            ]
        }
    }

    #[inline(always)]
    fn find_nonzero_bytes(self) -> u64 {
        // SAFETY: see the module's comment.
        unsafe { _mm512_test_epi8_mask(self.0, self.0) }
    }

    #[inline(always)]
    fn store_selected(self, mask: u64, bytes: &mut [u8; LINE_BYTES]) {
        // SAFETY: see the module's comment.
        Self(unsafe { _mm512_maskz_compress_epi8(mask, self.0) }).store_bytes(bytes);
    }

    #[inline(always)]
    fn load_selected(mask: u64, bytes: &[u8; LINE_BYTES]) -> Self {
        // SAFETY: see the module's comment.
        Self(unsafe { _mm512_maskz_expand_epi8(mask, Self::load_bytes(bytes).0) })
    }
}

/// By the mask of 8 bytes, the shuffles that gather the selected bytes, and that scatter them again.
static SHUFFLES: [[[u8; 8]; 256]; 2] = {
    const ZERO_BYTE: u8 = 0x80;
    let mut shuffles = [[[ZERO_BYTE; 8]; 256]; 2];
    let mut entry = 0;
    while entry < 256 * 8 {
        let (mask, index): (usize, usize) = (entry / 8, entry % 8);
        if mask >> index & 1 == 1 {
            let gathered_index = (mask & ((1 << index) - 1)).count_ones();
            shuffles[0][mask][gathered_index as usize] = index as u8;
            shuffles[1][mask][index] = gathered_index as u8;
        }
        entry += 1;
    }
    shuffles
};

#[derive(Clone, Copy)]
struct Avx2Line([__m256i; 2]);

impl Avx2Line {
    /// Writes the first 8 bytes of `source`, in the order of `shuffle`, to those of `destination`.
    #[inline(always)]
    fn shuffle_word(source: &[u8], shuffle: &[u8; 8], destination: &mut [u8]) {
        // SAFETY: see the module's comment. Each access has 8 bytes.
        unsafe {
            let word = _mm_loadl_epi64(source[..8].as_ptr().cast());
            let word = _mm_shuffle_epi8(word, _mm_loadl_epi64(shuffle.as_ptr().cast()));
            _mm_storel_epi64(destination[..8].as_mut_ptr().cast(), word);
        }
    }
}

impl Line for Avx2Line {
    #[inline(always)]
    fn load_bytes(bytes: &[u8; LINE_BYTES]) -> Self {
        // SAFETY: any bytes are valid vectors.
        Self(unsafe { transmute::<[u8; LINE_BYTES], [__m256i; 2]>(*bytes) })
    }

    #[inline(always)]
    fn store_bytes(self, bytes: &mut [u8; LINE_BYTES]) {
        // SAFETY: vectors have no padding.
        *bytes = unsafe { transmute::<[__m256i; 2], [u8; LINE_BYTES]>(self.0) };
    }

    #[inline(always)]
    fn subtract_words(self, other: Self) -> Self {
        let (left, right) = (self.0, other.0);
        // SAFETY: see the module's comment.
        Self(unsafe { [_mm256_sub_epi64(left[0], right[0]), _mm256_sub_epi64(left[1], right[1])] })
    }

    #[inline(always)]
    fn convert_to_signed_digits(mut self) -> Self {
        for half in &mut self.0 {
            // SAFETY: see the module's comment.
            unsafe {
                let bias = _mm256_set1_epi64x(DIGIT_BIAS as i64);
                *half = _mm256_xor_si256(_mm256_add_epi64(*half, bias), bias);
            }
        }
        self
    }

    #[inline(always)]
    fn interleave_bytes(self, other: Self) -> [Self; 2] {
        let mut lines = [self; 2];
        for half in 0..2 {
            // SAFETY: see the module's comment.
            unsafe {
                lines[0].0[half] = _mm256_unpacklo_epi8(self.0[half], other.0[half]);
                lines[1].0[half] = _mm256_unpackhi_epi8(self.0[half], other.0[half]);
            }
        }
        lines
    }

    #[inline(always)]
    fn find_nonzero_bytes(self) -> u64 {
        // SAFETY: see the module's comment.
        unsafe {
            let low = _mm256_movemask_epi8(_mm256_cmpeq_epi8(self.0[0], _mm256_setzero_si256()));
            let high = _mm256_movemask_epi8(_mm256_cmpeq_epi8(self.0[1], _mm256_setzero_si256()));
            !(u64::from(low as u32) | u64::from(high as u32) << 32)
        }
    }

    #[inline(always)]
    fn store_selected(self, mask: u64, bytes: &mut [u8; LINE_BYTES]) {
        let (mut line, mut length) = ([0; LINE_BYTES], 0);
        self.store_bytes(&mut line);
        for (index, mask) in mask.to_le_bytes().into_iter().enumerate() {
            let shuffle = &SHUFFLES[0][usize::from(mask)];
            Self::shuffle_word(&line[8 * index..], shuffle, &mut bytes[length..]);
            length += mask.count_ones() as usize;
        }
    }

    #[inline(always)]
    fn load_selected(mask: u64, bytes: &[u8; LINE_BYTES]) -> Self {
        let (mut line, mut length) = ([0; LINE_BYTES], 0);
        for (index, mask) in mask.to_le_bytes().into_iter().enumerate() {
            let shuffle = &SHUFFLES[1][usize::from(mask)];
            Self::shuffle_word(&bytes[length..], shuffle, &mut line[8 * index..]);
            length += mask.count_ones() as usize;
        }
        Self::load_bytes(&line)
    }
}
