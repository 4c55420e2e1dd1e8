//! The program's allocator: mimalloc, with each thread's next block fetched ahead.
//!
//! Most of what a node allocates is freed on another thread, which is slow with the system's allocator. And it is freed
//! milliseconds later, so a free block has left the caches by the time that it is used again. mimalloc must read that block to
//! find the one after it, and waits for the memory. See journal/fetching-free-blocks.md.

use mimalloc::MiMalloc;
use std::alloc::{GlobalAlloc, Layout};

/// Larger blocks are few, and may lie on pages that have never been touched.
const BLOCK_BYTES_MAX: usize = 1024;

pub struct Allocator;

// SAFETY: every call goes to mimalloc as it came, and no block is written to.
unsafe impl GlobalAlloc for Allocator {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        // SAFETY: the caller's promises are the same.
        let block = unsafe { MiMalloc.alloc(layout) };
        if (size_of::<usize>()..=BLOCK_BYTES_MAX).contains(&layout.size()) && !block.is_null() {
            // SAFETY: the block is ours, and has a whole word.
            prefetch(unsafe { first_word(block) });
        }
        block
    }

    #[inline]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        // SAFETY: the caller's promises are the same.
        unsafe { MiMalloc.alloc_zeroed(layout) }
    }

    #[inline]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        // SAFETY: the block came from mimalloc, with this layout.
        unsafe { MiMalloc.dealloc(block, layout) }
    }

    #[inline]
    unsafe fn realloc(&self, block: *mut u8, layout: Layout, size: usize) -> *mut u8 {
        // SAFETY: the block came from mimalloc, with this layout.
        unsafe { MiMalloc.realloc(block, layout, size) }
    }
}

/// What mimalloc has left at the start of a new block: the address of the next free one of its size, or zero. Any other value
/// would only waste a prefetch. Rust may not read memory that it has not written, and assembly may.
///
/// # Safety
///
/// The block must have at least a word.
#[inline(always)]
unsafe fn first_word(block: *const u8) -> usize {
    let word;
    // SAFETY: it reads one word of the block, at any alignment.
    unsafe {
        std::arch::asm!("mov {}, [{}]", lateout(reg) word, in(reg) block, options(nostack, readonly, preserves_flags))
    };
    word
}

#[inline(always)]
fn prefetch(address: usize) {
    use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};
    // SAFETY: every x86-64 processor has SSE, and the instruction never faults.
    unsafe { _mm_prefetch::<_MM_HINT_T0>(std::ptr::without_provenance(address)) }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_new_block_names_the_next() {
        for size in [8, 72, BLOCK_BYTES_MAX] {
            let (layout, mut blocks) = (Layout::from_size_align(size, 8).unwrap(), Vec::with_capacity(1000));
            for _ in 0..blocks.capacity() {
                // SAFETY: the size is a word or more.
                blocks.push(unsafe { [Allocator.alloc(layout)].map(|block| (block, first_word(block)))[0] });
            }
            // The last free block of a list names none.
            let named = blocks.windows(2).filter(|pair| pair[0].1 == pair[1].0.addr()).count();
            assert!(named > blocks.len() / 2, "{named} blocks of {size} bytes");
            // SAFETY: each block is freed once.
            blocks.into_iter().for_each(|(block, _)| unsafe { Allocator.dealloc(block, layout) });
        }
    }
}
