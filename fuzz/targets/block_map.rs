//! A checkpoint's root, summary and pages: what decodes is stored again as the same thing, and fits its slot.
#![no_main]

use libfuzzer_sys::fuzz_target;
use weir_core::slot::BLOCK_BYTES;
use weir_engine::map::{Root, Summary, page as map_page};

fuzz_target!(|bytes: &[u8]| {
    if let Some(root) = Root::decode(bytes) {
        assert_eq!(Root::decode(&root.encode()), Some(root));
    }
    if let Ok(summary) = Summary::decode(bytes) {
        assert_eq!(Summary::decode(&summary.encode()), Ok(summary));
    }
    for page in map_page::unpack(bytes).unwrap_or_default() {
        if let Ok(entries) = page.entries()
            && let Some(block) = map_page::pack([(page.key, &*entries)]).blocks.pop()
        {
            assert!(block.len() <= BLOCK_BYTES);
            let again = map_page::unpack(&block).unwrap().remove(0);
            assert_eq!((again.key, again.entries()), (page.key, Ok(entries)));
        }
    }
});
