//! A caller wipes [`Engine::STACK_BYTES`] after each call, so no call may go deeper. Run it with `--release` too.

#![allow(clippy::disallowed_methods, clippy::disallowed_types, reason = "it runs on the real machine")]
#![cfg(target_os = "linux")]

use secp256k1::{PublicKey, SecretKey};
use std::fs::File;
use std::hint::black_box;
use std::os::unix::fs::FileExt;
use tallow_engine::{Claim, Engine, Key, Terms, Transcript};

const SEARCHED: usize = 4 * Engine::STACK_BYTES;

/// How far below its caller `work` wrote, on a new thread, so that making the thread's workspace counts too.
fn depth(work: &(dyn Fn() + Sync)) -> usize {
    let run = || {
        let memory = File::open("/proc/self/mem").expect("a process may read its own memory");
        let mut stack = vec![0; SEARCHED];
        zeroize::zeroize_stack::<{ SEARCHED + (16 << 10) }>();
        black_box(work)();
        let here = std::ptr::from_ref(&memory).addr();
        memory.read_exact_at(&mut stack, (here - SEARCHED) as u64).expect("the stack is mapped");
        SEARCHED - stack.iter().position(|&byte| byte != 0).expect("every call writes to the stack")
    };
    std::thread::scope(|scope| scope.spawn(run).join().expect("the work succeeds"))
}

#[test]
fn no_call_goes_deeper_than_is_wiped() {
    let (secret, nonce) = (&[7; 32], [9; 32]);
    let [_tag, public @ ..] =
        PublicKey::from_secret_key(&SecretKey::from_secret_bytes(*secret).unwrap()).serialize_uncompressed();
    let (key, base) = (Key { secret, public: &public }, &public);
    for (engine, count) in Engine::all().flat_map(|engine| [1, 9, 140].map(|count| (engine, count))) {
        let claims = vec![Claim { key, y: base, c: &[2; 33] }; count];
        let transcripts = vec![Transcript { key, nonce: &nonce, base, points: [base; 3] }; count];
        let (bases, nonces) = (vec![public; count], vec![nonce; count]);
        let depths = [
            depth(&|| assert!(engine.prove(&vec![(secret, base); count], &mut |_, _| nonce).is_some())),
            depth(&|| assert_eq!(engine.audit(&transcripts), Some(false))),
            depth(&|| assert!(engine.verify(&claims).is_some())),
            depth(&|| assert!(engine.add(Terms::Generator(&nonces), Terms::Products(&bases, &nonces)).is_some())),
        ];
        println!("{} with {count} items: {depths:?}", engine.name());
        assert!(depths.iter().all(|&depth| depth < Engine::STACK_BYTES), "{} {count} {depths:?}", engine.name());
    }
}
