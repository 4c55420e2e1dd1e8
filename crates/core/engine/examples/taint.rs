//! Has Valgrind list every branch, address and freed block that depends on a key or a nonce.
//!
//! `cargo build --release -p tallow-engine --example taint && valgrind -q target/release/examples/taint`
//!
//! The secrets are marked as undefined, and Memcheck follows them. Some reports are expected, since verdicts and the zero
//! that shows an exceptional case are computed from secrets: `journal/batch-signer-review.md` lists them. Any other is
//! a leak. With the argument `control` it commits one leak of each kind. Valgrind cannot run AVX-512.

#![expect(unsafe_code, reason = "talks to Valgrind, and watches the allocator")]

use secp256k1::{PublicKey, SecretKey};
use std::alloc::{GlobalAlloc, Layout, System};
use std::hint::black_box;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use tallow_engine::{Claim, Encoding, Engine, Key, Scalar, Terms, Transcript, Xy};

const MAKE_UNDEFINED: usize = 0x4d43_0001;
const MAKE_DEFINED: usize = 0x4d43_0002;
const GET_VALIDITY: usize = 0x4d43_0008;

/// A request to Memcheck, which does nothing outside Valgrind.
fn request(words: [usize; 4]) {
    let words = black_box([words[0], words[1], words[2], words[3], 0, 0]);
    // SAFETY: the rotations add up to 128 bits and the exchange is with itself, so nothing changes.
    #[cfg(target_arch = "x86_64")]
    unsafe {
        std::arch::asm!("rol rdi, 3", "rol rdi, 13", "rol rdi, 61", "rol rdi, 51", "xchg rbx, rbx",
            in("rax") words.as_ptr(), inout("rdx") 0_usize => _);
    }
    black_box(words);
}

fn mark<T>(state: usize, items: &mut [T]) {
    request([state, items.as_mut_ptr().expose_provenance(), size_of_val(items), 0]);
}

static SECRET_BYTES_FREED: AtomicUsize = AtomicUsize::new(0);

/// Counts the undefined bytes in each block that is freed. Blocks start as zeros, so only a secret leaves any.
struct Watcher;

// SAFETY: every block comes from the system's allocator and goes back to it.
unsafe impl GlobalAlloc for Watcher {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        // SAFETY: the caller's promises are passed on.
        unsafe { System.alloc_zeroed(layout) }
    }

    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        for start in (0..layout.size()).step_by(256) {
            let mut bits = [0_u8; 256];
            let (from, to) = (block.expose_provenance() + start, bits.as_mut_ptr().expose_provenance());
            request([GET_VALIDITY, from, to, (layout.size() - start).min(256)]);
            SECRET_BYTES_FREED.fetch_add(bits.iter().filter(|&&byte| byte != 0).count(), Relaxed);
        }
        // SAFETY: the caller's promises are passed on.
        unsafe { System.dealloc(block, layout) }
    }
}

#[global_allocator]
static ALLOCATOR: Watcher = Watcher;

/// Runs one call, makes its results public, and says how much that is secret it freed.
fn watch<T>(name: &str, work: impl FnOnce() -> Option<Vec<T>>) -> Vec<T> {
    SECRET_BYTES_FREED.store(0, Relaxed);
    let mut results = work().expect("no exceptional case");
    mark(MAKE_DEFINED, &mut results);
    println!("{name}: {} secret bytes freed", SECRET_BYTES_FREED.load(Relaxed));
    results
}

fn multiple(scalar: Scalar) -> Xy {
    let key = SecretKey::from_secret_bytes(scalar).expect("a scalar in range");
    let [_tag, xy @ ..] = PublicKey::from_secret_key(&key).serialize_uncompressed();
    xy
}

fn run(engine: &Engine, count: u8) {
    let name = |operation| format!("{} {operation} {count}", engine.name());
    let scalar = |kind: u8, i: u8| std::array::from_fn(|j| (j as u8).wrapping_mul(kind) ^ i);
    let (mut secret, public) = ([scalar(37, 1)], multiple(scalar(37, 1)));
    let bases: Vec<_> = (0..count).map(|i| multiple(scalar(59, i))).collect();
    let mut nonces: Vec<Scalar> = (0..count).map(|i| scalar(101, i)).collect();
    mark(MAKE_UNDEFINED, &mut secret);
    mark(MAKE_UNDEFINED, &mut nonces);
    let key = Key { secret: &secret[0], public: &public };

    let items: Vec<_> = bases.iter().map(|base| (key.secret, base)).collect();
    let products = watch(&name("prove"), || engine.prove(&items, &mut |i, _| nonces[i]));
    let transcript = |i: usize| Transcript { key, nonce: &nonces[i], base: &bases[i], points: products[i].each_ref() };
    let transcripts: Vec<_> = (0..bases.len()).map(transcript).collect();
    assert!(watch(&name("audit"), || Some(vec![engine.audit(&transcripts)?]))[0]);

    // The first coin is forged, so that both the combination and the exact test run.
    let encode = |[c, ..]: &[Xy; 3]| std::array::from_fn(|j| if j == 0 { 2 | c[63] & 1 } else { c[j - 1] });
    let mut cs: Vec<Encoding> = products.iter().map(encode).collect();
    cs[0][0] ^= 1;
    let claims: Vec<_> = bases.iter().zip(&cs).map(|(y, c)| Claim { key, y, c }).collect();
    let verdicts = watch(&name("verify"), || engine.verify(&claims));
    assert!(verdicts.iter().enumerate().all(|(i, &verdict)| verdict == (i > 0)));

    watch(&name("add"), || engine.add(Terms::Generator(&nonces), Terms::Products(&bases, &nonces)));
}

fn main() {
    if std::env::args().any(|argument| argument == "control") {
        let mut secret = [3_u8; 32];
        mark(MAKE_UNDEFINED, &mut secret);
        watch("control", || {
            drop(black_box(secret.to_vec()));
            black_box(black_box([0_u8; 256])[usize::from(secret[0])]);
            (secret[1] == 3).then(|| vec![black_box(0)])
        });
        return;
    }
    Engine::all().for_each(|engine| [1, 9, 140].into_iter().for_each(|count| run(engine, count)));
}
