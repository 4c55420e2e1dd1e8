//! After a call, the stack that it used must hold no piece of a key or of a coin's right signature.

#![allow(clippy::disallowed_methods, clippy::disallowed_types, reason = "it runs on the real machine")]
#![cfg(target_os = "linux")]

use std::fs::File;
use std::hint::black_box;
use std::os::unix::fs::FileExt;

use tallow_curve::{Backend, Blinded, Coin, SigningKey};

/// Room between the caller and the work, so that reading the stack does not itself overwrite it.
const GAP: usize = 16 << 10;
const SEARCHED: usize = 512 << 10;

#[inline(never)]
fn beyond_a_gap(work: &dyn Fn()) {
    let gap = black_box([0_u8; GAP]);
    black_box(work)();
    black_box(&gap);
}

/// What `work` leaves on the stack of a new thread.
fn stack_after(work: impl Fn() + Send) -> Vec<u8> {
    let run = move || {
        let memory = File::open("/proc/self/mem").expect("a process may read its own memory");
        let mut stack = vec![0; SEARCHED];
        // The thread may have inherited the stack of an earlier one.
        zeroize::zeroize_stack::<SEARCHED>();
        beyond_a_gap(&work);
        let here = std::ptr::from_ref(&memory).addr();
        memory.read_exact_at(&mut stack, (here - SEARCHED) as u64).expect("the stack is mapped");
        stack
    };
    std::thread::scope(|scope| scope.spawn(run).join().expect("the work succeeds"))
}

/// Whether any eight bytes of `secret` appear, in either order.
fn holds(stack: &[u8], secret: &[u8]) -> bool {
    let words = secret.as_chunks::<8>().0.iter().flat_map(|word| [*word, u64::from_be_bytes(*word).to_le_bytes()]);
    words.into_iter().any(|word| stack.windows(8).any(|window| window == word))
}

#[test]
fn the_stack_is_wiped_to_its_full_depth() {
    let secret: [u8; 32] = std::array::from_fn(|i| (i as u8).wrapping_mul(151) ^ 0x3c);
    let key = &SigningKey::new(&secret).unwrap();
    assert!(holds(&stack_after(|| _ = black_box(secret)), &secret), "the search finds what is there");

    for (backend, count) in Backend::all().flat_map(|backend| [1, 9, 140].map(|count| (backend, count))) {
        let y = backend.hash_to_curve(&[b"any"])[0];
        let right = backend.sign(&[Blinded { key, b: y }]).unwrap()[0].c;
        let verified = stack_after(|| assert!(!backend.verify(&vec![Coin { key, y, c: y.to_bytes() }; count])[0]));
        assert!(!holds(&verified, &secret) && !holds(&verified, &right[1..]), "{backend:?} {count}");
        let signed = stack_after(|| assert!(backend.sign(&vec![Blinded { key, b: y }; count]).is_ok()));
        assert!(!holds(&signed, &secret), "{backend:?} {count}");

        // Digits and projective points are secrets too, in forms that cannot be searched for. So apart from the frames
        // next to the caller, and a few return addresses of the wipe itself, nothing at all may be left.
        for stack in [verified, signed] {
            let left = stack[..SEARCHED - GAP - (4 << 10)].iter().filter(|&&byte| byte != 0).count();
            assert!(left < 64, "{backend:?} left {left} bytes after {count} items");
        }
    }
}
