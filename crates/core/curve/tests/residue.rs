//! After a call, the stack that it used must hold no piece of a key, of a nonce or of a coin's right signature.

#![allow(clippy::disallowed_methods, clippy::disallowed_types, reason = "it runs on the real machine")]
#![cfg(target_os = "linux")]

use std::fs::File;
use std::hint::black_box;
use std::os::unix::fs::FileExt;

use secp256k1::{Scalar, SecretKey};
use sha2::{Digest, Sha256};
use tallow_curve::{Backend, Blinded, Coin, SigningKey, schnorr};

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

/// Digits and projective points are secrets too, in forms that cannot be searched for. So apart from the frames next to the
/// caller, and a few return addresses of the wipe itself, nothing at all may be left.
fn assert_blank(stack: &[u8], backend: Backend, count: usize) {
    let left = stack[..SEARCHED - GAP - (4 << 10)].iter().filter(|&&byte| byte != 0).count();
    assert!(left < 64, "{backend:?} left {left} bytes after {count} items");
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
        [verified, signed].iter().for_each(|stack| assert_blank(stack, backend, count));
    }
}

#[test]
fn a_schnorr_signature_leaves_neither_its_key_nor_its_nonce() {
    let hash = |tag: &str, parts: &[&[u8]]| -> [u8; 32] {
        let tag = Sha256::digest(format!("BIP0340/{tag}"));
        Sha256::digest([&tag[..], &tag, &parts.concat()].concat()).into()
    };
    let scalar = |bytes| SecretKey::from_secret_bytes(bytes).unwrap();
    let reveals = |stack: &[u8], it: SecretKey| [it, it.negate()].iter().any(|it| holds(stack, it.as_secret_bytes()));

    let (secret, digest, mask) = (hash("any key", &[]), [7; 32], hash("aux", &[&[0; 32]]));
    let key = schnorr::SecretKey::new(&secret).unwrap();
    let (x, signature) = (&key.public()[1..], key.sign(&digest));
    let even = if key.public()[0] == 2 { scalar(secret) } else { scalar(secret).negate() };
    let masked: [u8; 32] = std::array::from_fn(|i| even.as_secret_bytes()[i] ^ mask[i]);
    let nonce = scalar(hash("nonce", &[&masked, x, &digest]));
    let product = even.mul_tweak(&scalar(hash("challenge", &[&signature[..32], x, &digest])).into()).unwrap();
    // This nonce's multiple has an odd y.
    let response = product.add_tweak(&Scalar::from(nonce.negate())).unwrap();
    assert_eq!(response.as_secret_bytes(), &signature[32..], "the search is for the right numbers");

    for (backend, count) in Backend::all().flat_map(|backend| [1, 9, 140].map(|count| (backend, count))) {
        let stack = stack_after(|| _ = black_box(key.sign_all(std::iter::repeat_n(digest, count), backend)));
        let found = [even, scalar(masked), nonce, product].map(|it| reveals(&stack, it));
        assert_eq!(found, [false; 4], "{backend:?} {count}");
        assert_blank(&stack, backend, count);
    }
    let made = stack_after(|| _ = black_box(schnorr::SecretKey::new(&secret)));
    assert!(!reveals(&made, even));
    assert_blank(&made, Backend::fastest(), 1);
}
