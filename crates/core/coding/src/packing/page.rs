//! The lossless code of one page.
//!
//! 1. Each 8-byte word is replaced by its difference from a prediction, written in signed digits of
//!    base 256. A small difference of either sign then has zeros in its high bytes, and so has each
//!    half of a word that holds two 4-byte values.
//! 2. Each group of 8 lines of 64 bytes is transposed, so that a line has bytes of equal significance.
//! 3. A line of zeros is omitted. A *sparse* line is stored as the mask of its nonzero bytes and
//!    those bytes. Any other line is stored verbatim.
//!
//! A *record* has the predictor's index, the masks of the sparse and of the verbatim lines, and the
//! lines. Every instruction set produces the same record.

pub const PAGE_BYTES: usize = 4096;
pub(super) const LINE_BYTES: usize = 64;
const GROUP_BYTES: usize = 8 * LINE_BYTES;
const HEADER_BYTES: usize = 17;
const MASK_BYTES: usize = 8;
/// The bytes that packing or unpacking one record may access, whatever the record contains.
pub(super) const RECORD_CAPACITY: usize = HEADER_BYTES + PAGE_BYTES / 8 * 9 + LINE_BYTES;
/// Adding it and then XORing it converts a word to signed digits.
pub(super) const DIGIT_BIAS: u64 = 0x8080_8080_8080_8080;
/// The lines on which the predictors are compared.
const SAMPLED_LINES: [usize; 4] = [7, 22, 41, 60];

pub type Page = [u8; PAGE_BYTES];
pub(super) type Record = [u8; RECORD_CAPACITY];

/// One line in the registers of an instruction set.
pub(super) trait Line: Copy {
    fn load_bytes(bytes: &[u8; LINE_BYTES]) -> Self;
    fn store_bytes(self, bytes: &mut [u8; LINE_BYTES]);
    fn subtract_words(self, other: Self) -> Self;
    fn convert_to_signed_digits(self) -> Self;
    /// Interleaves the low, and then the high, 8 bytes of each 16 of `self` and `other`.
    fn interleave_bytes(self, other: Self) -> [Self; 2];
    fn find_nonzero_bytes(self) -> u64;
    /// Writes the bytes that `mask` selects to the start of `bytes`, and anything to the rest.
    fn store_selected(self, mask: u64, bytes: &mut [u8; LINE_BYTES]);
    /// The inverse of `store_selected`. Other bytes are zeros.
    fn load_selected(mask: u64, bytes: &[u8; LINE_BYTES]) -> Self;
}

/// A word is predicted as 0, as the word `distance_bytes` before it, or by linear extrapolation from
/// two such words, for the `order` 0, 1 or 2. Words before the page are zeros.
#[derive(Clone, Copy)]
struct Predictor {
    order: usize,
    distance_bytes: usize,
    /// Added to the prediction.
    increment: u64,
}

const PREDICTORS: [Predictor; 7] = [
    Predictor { order: 0, distance_bytes: 8, increment: 0 },
    // Indexes and single precision.
    Predictor { order: 1, distance_bytes: 4, increment: 0 },
    Predictor { order: 1, distance_bytes: 8, increment: 0 },
    // Vectors of three components.
    Predictor { order: 1, distance_bytes: 24, increment: 0 },
    // Smooth fields.
    Predictor { order: 2, distance_bytes: 4, increment: 0 },
    Predictor { order: 2, distance_bytes: 8, increment: 0 },
    // Runs of consecutive indexes.
    Predictor { order: 1, distance_bytes: 4, increment: 0x1_0000_0001 },
];

#[inline(always)]
fn get_array<const N: usize>(bytes: &[u8], offset: usize) -> &[u8; N] {
    bytes[offset..offset + N].try_into().expect("the range has N bytes")
}

#[inline(always)]
fn get_array_mut<const N: usize>(bytes: &mut [u8], offset: usize) -> &mut [u8; N] {
    (&mut bytes[offset..offset + N]).try_into().expect("the range has N bytes")
}

impl Predictor {
    /// Returns the residuals of the second of two consecutive `lines`.
    #[inline(always)]
    fn compute_residuals<L: Line>(self, lines: &[u8; 2 * LINE_BYTES]) -> L {
        let current = L::load_bytes(get_array(lines, LINE_BYTES));
        if self.order == 0 {
            return current;
        }
        let previous = L::load_bytes(get_array(lines, LINE_BYTES - self.distance_bytes));
        let mut residuals = current.subtract_words(previous);
        if self.order == 2 {
            let earlier = L::load_bytes(get_array(lines, LINE_BYTES - 2 * self.distance_bytes));
            residuals = residuals.subtract_words(previous.subtract_words(earlier));
        }
        if self.increment != 0 {
            let increments = [self.increment.to_le_bytes(); 8];
            residuals =
                residuals.subtract_words(L::load_bytes(get_array(increments.as_flattened(), 0)));
        }
        residuals.convert_to_signed_digits()
    }

    /// Replaces the residuals in `page` by the words.
    #[inline(always)]
    fn add_predictions(self, page: &mut Page) {
        let extrapolate = |previous: u64, earlier: u64| match self.order {
            1 => previous.wrapping_add(self.increment),
            _ => previous.wrapping_mul(2).wrapping_sub(earlier),
        };
        // The latest word comes first.
        let mut history = [0u64; 3];
        for bytes in page.as_chunks_mut().0 {
            let residual = (u64::from_le_bytes(*bytes) ^ DIGIT_BIAS).wrapping_sub(DIGIT_BIAS);
            let word = residual.wrapping_add(match self.distance_bytes {
                4 => {
                    // The previous word overlaps this one's low half, which does not depend on itself.
                    let low_half = residual.wrapping_add(extrapolate(history[0] >> 32, history[0]));
                    extrapolate(history[0] >> 32 | low_half << 32, history[0])
                }
                8 => extrapolate(history[0], history[1]),
                _ => history[2],
            });
            *bytes = word.to_le_bytes();
            history = [word, history[0], history[1]];
        }
    }
}

/// A byte's position consists of its line and its index among 16 bytes, which are 7 bits. Each round
/// rotates them by one, so that 4 rounds transpose the words, and 3 more undo that.
#[inline(always)]
fn interleave_lines<L: Line>(mut lines: [L; 8], round_count: usize) -> [L; 8] {
    for _ in 0..round_count {
        let inputs = lines;
        for index in 0..4 {
            [lines[2 * index], lines[2 * index + 1]] =
                inputs[index].interleave_bytes(inputs[index + 4]);
        }
    }
    lines
}

/// Returns the length of the record.
#[inline(always)]
pub(super) fn pack_page<L: Line>(page: &Page, record: &mut Record) -> usize {
    let mut best = (u32::MAX, 0);
    for (index, predictor) in PREDICTORS.into_iter().enumerate() {
        let mut nonzero_count = 0;
        for line_index in SAMPLED_LINES {
            let lines = get_array(page, (line_index - 1) * LINE_BYTES);
            nonzero_count +=
                predictor.compute_residuals::<L>(lines).find_nonzero_bytes().count_ones();
        }
        best = best.min((nonzero_count, index));
    }
    record[0] = best.1 as u8;
    // Each call is compiled for its constant.
    match best.1 {
        0 => pack_lines::<L>(PREDICTORS[0], page, record),
        1 => pack_lines::<L>(PREDICTORS[1], page, record),
        2 => pack_lines::<L>(PREDICTORS[2], page, record),
        3 => pack_lines::<L>(PREDICTORS[3], page, record),
        4 => pack_lines::<L>(PREDICTORS[4], page, record),
        5 => pack_lines::<L>(PREDICTORS[5], page, record),
        _ => pack_lines::<L>(PREDICTORS[6], page, record),
    }
}

#[inline(always)]
fn pack_lines<L: Line>(predictor: Predictor, page: &Page, record: &mut Record) -> usize {
    let mut first_lines = [0; 2 * LINE_BYTES];
    first_lines[LINE_BYTES..].copy_from_slice(&page[..LINE_BYTES]);
    let (mut length, mut sparse_lines, mut verbatim_lines) = (HEADER_BYTES, 0u64, 0u64);
    for start in (0..PAGE_BYTES).step_by(GROUP_BYTES) {
        let pair = if start == 0 { &first_lines } else { get_array(page, start - LINE_BYTES) };
        let mut lines: [L; 8] = [predictor.compute_residuals(pair); 8];
        for (index, line) in lines[1..].iter_mut().enumerate() {
            *line = predictor.compute_residuals(get_array(page, start + index * LINE_BYTES));
        }
        for (index, line) in interleave_lines(lines, 4).into_iter().enumerate() {
            #[cfg(target_arch = "x86_64")]
            super::x86::prefetch_line(
                page.as_ptr().wrapping_add(PAGE_BYTES + start + index * LINE_BYTES),
            );
            let (mask, bit) = (line.find_nonzero_bytes(), 1 << (start / LINE_BYTES + index));
            let sparse_bytes = MASK_BYTES + mask.count_ones() as usize;
            if sparse_bytes >= LINE_BYTES {
                line.store_bytes(get_array_mut(record, length));
                length += LINE_BYTES;
                verbatim_lines |= bit;
            } else if mask != 0 {
                *get_array_mut(record, length) = mask.to_le_bytes();
                line.store_selected(mask, get_array_mut(record, length + MASK_BYTES));
                length += sparse_bytes;
                sparse_lines |= bit;
            }
        }
    }
    *get_array_mut(record, 1) = sparse_lines.to_le_bytes();
    *get_array_mut(record, 1 + MASK_BYTES) = verbatim_lines.to_le_bytes();
    length
}

/// Returns the length of the record.
#[inline(always)]
pub(super) fn unpack_page<L: Line>(record: &Record, page: &mut Page) -> usize {
    let sparse_lines = u64::from_le_bytes(*get_array(record, 1));
    let verbatim_lines = u64::from_le_bytes(*get_array(record, 1 + MASK_BYTES));
    let mut length = HEADER_BYTES;
    for start in (0..PAGE_BYTES).step_by(GROUP_BYTES) {
        let mut lines = [L::load_bytes(&[0; LINE_BYTES]); 8];
        for (index, line) in lines.iter_mut().enumerate() {
            let bit = 1 << (start / LINE_BYTES + index);
            if verbatim_lines & bit != 0 {
                *line = L::load_bytes(get_array(record, length));
                length += LINE_BYTES;
            } else if sparse_lines & bit != 0 {
                let mask = u64::from_le_bytes(*get_array(record, length));
                *line = L::load_selected(mask, get_array(record, length + MASK_BYTES));
                length += MASK_BYTES + mask.count_ones() as usize;
            }
        }
        for (index, line) in interleave_lines(lines, 3).into_iter().enumerate() {
            line.store_bytes(get_array_mut(page, start + index * LINE_BYTES));
        }
    }
    match record[0] {
        0 => {}
        1 => PREDICTORS[1].add_predictions(page),
        2 => PREDICTORS[2].add_predictions(page),
        3 => PREDICTORS[3].add_predictions(page),
        4 => PREDICTORS[4].add_predictions(page),
        5 => PREDICTORS[5].add_predictions(page),
        _ => PREDICTORS[6].add_predictions(page),
    }
    length
}
