//! Selects the instruction set that packs pages.

use std::array::from_fn;
use std::sync::LazyLock;

use super::page::{DIGIT_BIAS, LINE_BYTES, Line, Page, Record, pack_page, unpack_page};

/// Functions that this processor can run.
#[derive(Clone, Copy)]
pub(super) struct Codec {
    pack: unsafe fn(&Page, &mut Record) -> usize,
    unpack: unsafe fn(&Record, &mut Page) -> usize,
}

pub(super) static FASTEST_CODEC: LazyLock<Codec> =
    LazyLock::new(|| Codec::list_supported().pop().expect("one codec is portable"));

impl Codec {
    /// The fastest comes last.
    pub fn list_supported() -> Vec<Self> {
        #[cfg(target_arch = "x86_64")]
        use super::x86::{pack_avx2, pack_avx512, unpack_avx2, unpack_avx512};
        let codecs = [
            Some(Self { pack: pack_page::<PortableLine>, unpack: unpack_page::<PortableLine> }),
            #[cfg(target_arch = "x86_64")]
            (is_x86_feature_detected!("avx2") && is_x86_feature_detected!("popcnt"))
                .then_some(Self { pack: pack_avx2, unpack: unpack_avx2 }),
            #[cfg(target_arch = "x86_64")]
            (is_x86_feature_detected!("avx512bw")
                && is_x86_feature_detected!("avx512vbmi2")
                && is_x86_feature_detected!("popcnt"))
            .then_some(Self { pack: pack_avx512, unpack: unpack_avx512 }),
        ];
        codecs.into_iter().flatten().collect()
    }

    /// Returns the length of the record.
    pub fn pack_page(self, page: &Page, record: &mut Record) -> usize {
        // SAFETY: `list_supported` has checked the function's target features.
        unsafe { (self.pack)(page, record) }
    }

    /// Returns the length of the record.
    pub fn unpack_page(self, record: &Record, page: &mut Page) -> usize {
        // SAFETY: `list_supported` has checked the function's target features.
        unsafe { (self.unpack)(record, page) }
    }
}

#[derive(Clone, Copy)]
struct PortableLine([[u8; 8]; 8]);

impl PortableLine {
    fn from_bytes(mut get_byte: impl FnMut(usize) -> u8) -> Self {
        Self(from_fn(|word_index| from_fn(|index| get_byte(8 * word_index + index))))
    }

    fn get_word(self, index: usize) -> u64 {
        u64::from_le_bytes(self.0[index])
    }
}

impl Line for PortableLine {
    fn load_bytes(bytes: &[u8; LINE_BYTES]) -> Self {
        Self::from_bytes(|index| bytes[index])
    }

    fn store_bytes(self, bytes: &mut [u8; LINE_BYTES]) {
        bytes.copy_from_slice(self.0.as_flattened());
    }

    fn subtract_words(self, other: Self) -> Self {
        Self(from_fn(|index| {
            self.get_word(index).wrapping_sub(other.get_word(index)).to_le_bytes()
        }))
    }

    fn convert_to_signed_digits(self) -> Self {
        Self(from_fn(|index| {
            (self.get_word(index).wrapping_add(DIGIT_BIAS) ^ DIGIT_BIAS).to_le_bytes()
        }))
    }

    fn interleave_bytes(self, other: Self) -> [Self; 2] {
        let lines = [self, other];
        from_fn(|half| {
            Self::from_bytes(|index| lines[index % 2].0[index / 16 * 2 + half][index % 16 / 2])
        })
    }

    fn find_nonzero_bytes(self) -> u64 {
        self.0.as_flattened().iter().rfold(0, |mask, &byte| mask << 1 | u64::from(byte != 0))
    }

    fn store_selected(self, mask: u64, bytes: &mut [u8; LINE_BYTES]) {
        let mut length = 0;
        for (index, &byte) in self.0.as_flattened().iter().enumerate() {
            bytes[length] = byte;
            length += (mask >> index & 1) as usize;
        }
    }

    fn load_selected(mask: u64, bytes: &[u8; LINE_BYTES]) -> Self {
        let mut length = 0;
        Self::from_bytes(|index| {
            let bit = (mask >> index & 1) as u8;
            let byte = bytes[length] * bit;
            length += usize::from(bit);
            byte
        })
    }
}
