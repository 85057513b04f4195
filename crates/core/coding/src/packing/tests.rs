use proptest::prelude::*;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use super::codec::Codec;
use super::*;
use crate::compute_segment_checksums;

const KIND_COUNT: u8 = 10;

/// Each kind suits another predictor, or none.
fn create_page(kind: u8, seed: u64) -> Page {
    let mut generator = StdRng::seed_from_u64(seed);
    let bases: [u64; 3] = generator.random();
    let mut page = [0; PAGE_BYTES];
    for (bytes, index) in page.as_chunks_mut().0.iter_mut().zip(0u64..) {
        let noise = generator.random_range(-300i64..300) as u64;
        let join_halves = |step: u64| {
            let get_half = |index: u64| bases[0].wrapping_add(step.wrapping_mul(index)) as u32;
            u64::from(get_half(2 * index)) | u64::from(get_half(2 * index + 1)) << 32
        };
        *bytes = u64::to_le_bytes(match kind {
            0 => 0,
            1 => generator.random(),
            2 => generator.random::<u64>() * u64::from(generator.random_ratio(1, 5)),
            3 => join_halves(100),
            4 => bases[0].wrapping_add(noise),
            5 => bases[index as usize % 3].wrapping_add(noise),
            6 => join_halves(bases[1] >> 44).wrapping_add(index * index * 200 * 0x1_0000_0001),
            7 => bases[1].wrapping_mul(index).wrapping_add(noise),
            8 => join_halves(1),
            // Lines on both sides of the limit between sparse and verbatim.
            _ => generator.random::<u64>() & !(0xff << (8 * generator.random_range(0..8))),
        });
    }
    page
}

/// Returns the record of `page` with the given predictor, computed byte by byte.
fn pack_naively(page: &Page, predictor: u8) -> Vec<u8> {
    let (order, distance) =
        [(0, 8), (1, 4), (1, 8), (1, 24), (2, 4), (2, 8), (1, 4)][predictor as usize];
    let padded = [&[0; 48][..], page].concat();
    let mut lines = [[0; 64]; 64];
    for word_index in 0..PAGE_BYTES / 8 {
        let get_word = |step_count: usize| {
            let bytes = &padded[48 + 8 * word_index - step_count * distance..][..8];
            i128::from(u64::from_le_bytes(bytes.try_into().unwrap()))
        };
        let mut residual = get_word(0) - [0, get_word(1), 2 * get_word(1) - get_word(2)][order];
        residual -= if predictor == 6 { 0x1_0000_0001 } else { 0 };
        let column = word_index % 8 / 2 * 16 + word_index / 8 % 8 * 2 + word_index % 2;
        for line in &mut lines[word_index / 64 * 8..][..8] {
            line[column] = residual as u8;
            let digit = if order == 0 { residual & 0xff } else { i128::from(residual as i8) };
            residual = (residual - digit) / 256;
        }
    }
    let (mut sparse_lines, mut verbatim_lines, mut body) = (0u64, 0u64, Vec::new());
    for (index, line) in lines.into_iter().enumerate() {
        let columns = Vec::from_iter((0..64).filter(|&column| line[column] != 0));
        if columns.len() >= 56 {
            verbatim_lines |= 1 << index;
            body.extend(line);
        } else if !columns.is_empty() {
            sparse_lines |= 1 << index;
            body.extend(columns.iter().map(|column| 1u64 << column).sum::<u64>().to_le_bytes());
            body.extend(columns.iter().map(|&column| line[column]));
        }
    }
    [&[predictor][..], &sparse_lines.to_le_bytes(), &verbatim_lines.to_le_bytes(), &body].concat()
}

#[test]
fn every_instruction_set_matches_the_naive_code() {
    let mut used_predictors = std::collections::BTreeSet::new();
    for (seed, codec) in
        (0..900).flat_map(|seed| std::iter::repeat(seed).zip(Codec::list_supported()))
    {
        let page = create_page((seed % u64::from(KIND_COUNT)) as u8, seed);
        let (mut record, mut unpacked) = ([0xa5; RECORD_CAPACITY], [0xa5; PAGE_BYTES]);
        let length = codec.pack_page(&page, &mut record);
        let mut fastest_record = [0; RECORD_CAPACITY];
        FASTEST_CODEC.pack_page(&page, &mut fastest_record);
        assert_eq!(record[..length], pack_naively(&page, fastest_record[0]), "seed {seed}");
        record[length..].fill(0xff);
        assert_eq!(codec.unpack_page(&record, &mut unpacked), length, "seed {seed}");
        assert_eq!(unpacked, page, "seed {seed}");
        used_predictors.insert(record[0]);
    }
    assert!(used_predictors.into_iter().eq(0..7));
}

#[test]
fn only_pages_that_get_shorter_are_packable() {
    for (kind, expected) in [(0, true), (1, false), (4, true)] {
        let pages = Vec::from_iter((0..600).map(|seed| create_page(kind, seed)));
        assert_eq!(PageList::new([pages.as_flattened()]).is_packable(), expected, "kind {kind}");
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(48))]

    #[test]
    fn restore_reads_no_shared_segment_after_the_shared_pages(
        runs in prop::collection::vec((0..KIND_COUNT, 1..200usize, any::<bool>()), 1..12),
        seed: u64,
    ) {
        let (mut generator, mut bytes) = (StdRng::seed_from_u64(seed), Vec::new());
        let mut shared_pages = Vec::<Range<usize>>::new();
        for &(kind, count, is_shared) in &runs {
            let start = bytes.len() / PAGE_BYTES;
            bytes.extend((0..count).flat_map(|_| create_page(kind, generator.random())));
            if is_shared && shared_pages.last().is_none_or(|last| last.end < start) {
                shared_pages.push(start..start + count);
            }
        }
        let (pages, mut hasher) = (PageList::new([&bytes[..]]), SegmentHasher::default());
        let mut index = pages.build_index(&mut hasher);
        let checksums = hasher.finish();
        let offer = SlotOffer { base_slots: Vec::new(), free_slots: (0..checksums.len() as u32).collect() };
        let pack_stream = |index: &PackingIndex| {
            let mut store = vec![0xa5; checksums.len() * SEGMENT_BYTES];
            assert_eq!(pages.pack_into_slots(index, &[], &mut store, &offer, 2).checksums, checksums);
            store.truncate(index.get_packed_bytes());
            store
        };
        let whole_stream = pack_stream(&index);
        index.set_shared_pages(shared_pages.clone());
        let sparse_stream = pack_stream(&index);
        for range in index.list_byte_ranges(checksums.len(), true) {
            prop_assert!(sparse_stream[range.clone()].iter().all(|&byte| byte == 0xa5));
            let mut segment = vec![0; range.len()];
            let needed = index.create_packer(range.start, &mut segment).0.page_indexes;
            prop_assert!(needed.into_iter().all(|page| shared_pages.iter().any(|pages| pages.contains(&page))));
        }
        let shared_bytes: usize = shared_pages.iter().map(|pages| index.estimate_packed_bytes(pages.clone())).sum();
        prop_assert!(index.count_shared_bytes() + 2 * shared_pages.len() * SEGMENT_BYTES >= shared_bytes);

        let mut unpacked = vec![0xa5; bytes.len()];
        for (selection, stream) in [(PageSelection::Shared, whole_stream), (PageSelection::Unshared, sparse_stream)] {
            let view = SnapshotView::from_bytes(&stream, &checksums);
            prop_assert_eq!(index.unpack_verified(selection, &view, [&mut unpacked[..]], 2, |_| {}), Ok(()));
            for range in shared_pages.iter().map(|pages| pages.start * PAGE_BYTES..pages.end * PAGE_BYTES) {
                prop_assert!(unpacked[range.clone()] == bytes[range]);
            }
        }
        prop_assert!(unpacked == bytes);
    }

    #[test]
    fn stream_is_the_same_however_it_is_produced(
        runs in prop::collection::vec((0..KIND_COUNT, 1..500usize), 1..8),
        trailer_bytes in 1..2 * SEGMENT_BYTES,
        seed: u64,
    ) {
        let mut generator = StdRng::seed_from_u64(seed);
        let mut regions = Vec::from_iter(runs.iter().map(|&(kind, count)| {
            Vec::from_iter((0..count).flat_map(|_| create_page(kind, generator.random())))
        }));
        let trailer = Vec::from_iter((0..trailer_bytes).map(|_| generator.random::<u8>()));
        let pages = PageList::new(regions.iter().map(Vec::as_slice));
        let (mut expected, mut record) = (Vec::new(), [0; RECORD_CAPACITY]);
        for page in regions.concat().as_chunks().0 {
            let length = FASTEST_CODEC.pack_page(page, &mut record);
            expected.extend(&record[..length]);
        }
        let packed_bytes = expected.len();
        expected.extend(&trailer);

        let mut hasher = SegmentHasher::default();
        let index = pages.build_index(&mut hasher);
        hasher.update(&trailer);
        let checksums = hasher.finish();
        prop_assert_eq!(&checksums, &compute_segment_checksums(&expected));

        let offer = SlotOffer { base_slots: Vec::new(), free_slots: (0..checksums.len() as u32).collect() };
        let mut store = vec![0; checksums.len() * SEGMENT_BYTES];
        let table = pages.pack_into_slots(&index, &trailer, &mut store, &offer, 2);
        prop_assert!(table.checksums == checksums && store[..expected.len()] == expected);

        let mut unpacked = Vec::from_iter(regions.iter().map(|region| vec![0xa5; region.len()]));
        let mut unpack_stream = |stream: &[u8]| {
            let view = SnapshotView::from_bytes(stream, &checksums);
            index.unpack_verified(PageSelection::Unshared, &view, unpacked.iter_mut().map(Vec::as_mut_slice), 2, |_| {})
        };
        let corrupt_offset = generator.random_range(0..packed_bytes);
        store[corrupt_offset] ^= 1;
        let mismatch = ChecksumMismatch { segment_index: corrupt_offset / SEGMENT_BYTES };
        prop_assert_eq!(unpack_stream(&store[..expected.len()]), Err(mismatch));
        prop_assert_eq!(unpack_stream(&expected), Ok(()));
        prop_assert!(unpacked == regions);

        // A device overwrites a page between the two passes, which changes the length of its record.
        let kind = u8::from(runs[0].0 != 1);
        regions[0][..PAGE_BYTES].copy_from_slice(&create_page(kind, seed));
        let pages = PageList::new(regions.iter().map(Vec::as_slice));
        prop_assert_ne!(pages.pack_into_slots(&index, &trailer, &mut store, &offer, 2).checksums, checksums);
    }
}
