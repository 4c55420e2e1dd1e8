//! Values published in NUT-00, NUT-12 and BIP-340.

use tallow_curve::{Backend, Signed, SigningKey, schnorr, wallet};

fn hex<const N: usize>(text: &str) -> [u8; N] {
    const_hex::decode_to_array(text).expect("hexadecimal of the right length")
}

const GENERATOR: &str = "0279be667ef9dcbbac55a06295ce870b07029bfcdb2dce28d959f2815b16f81798";

#[test]
fn the_self_test_passes() {
    assert_eq!(Backend::library().self_test(), Ok(()));
    assert_eq!(Backend::fastest().self_test(), Ok(()));
}

#[test]
fn blinding_matches_the_specification() {
    let secret: [u8; 32] = hex("d341ee4871f1f889041e63cf0d3823c713eea6aff01e80f1719f08f9e5be98f6");
    let r = hex("99fce58439fc37412ab3468b73db0569322588f62fb3a49182d67e23d877824a");
    let b = hex("033b1a9737a40cc3fd9b6af4b723632b76a67a36782596304612a6c2bfb5197e6d");
    assert_eq!(wallet::blind(&secret, &r), Some(b));
    assert_eq!(wallet::blind(&secret, &[0; 32]), None);
}

#[test]
fn a_proof_holds_only_unchanged() {
    let b = hex("02a9acc1e48c25eeeb9289b5031cc57da9fe72f3fe2861d264bdc074209b107ba2");
    let e = hex("9818e061ee51d5c8edc3342369a554998ff7b4381c8652d724cdf46429be73d9");
    let s = hex("9818e061ee51d5c8edc3342369a554998ff7b4381c8652d724cdf46429be73da");
    assert!(wallet::verify_proof(&hex(GENERATOR), &b, &Signed { c: b, e, s }));
    for (e, s) in [(s, s), (e, e), ([0; 32], s), (e, [0; 32]), ([255; 32], s), (e, [255; 32])] {
        assert!(!wallet::verify_proof(&hex(GENERATOR), &b, &Signed { c: b, e, s }));
    }
}

#[test]
fn a_received_coin_verifies_only_with_its_own_secret() {
    let secret = b"daf4dd00a2b68a0858a80450f52c8a7d2ccf87d375e43e216e0c571f089f63e9";
    let c = hex("024369d2d22a80ecf78f3937da9d5f30c1b9f74f0c32684d583cca0fa6a61cdcfc");
    let e = hex("b31e58ac6527f34975ffab13e70a48b6d2b0d35abc4b03f0151f09ee1a9763d4");
    let s = hex("8fbae004c59e754d71df67e392b6ae4e29293113ddc2ec86592a0431d16306d8");
    let r = hex("a6d13fcd7a18442e6076f5e1e7c887ad5de40a019824bdfa9fe740d302e8d861");
    assert!(wallet::verify_coin(&hex(GENERATOR), secret, &c, &e, &s, &r));
    assert!(!wallet::verify_coin(&hex(GENERATOR), b"another", &c, &e, &s, &r));
}

#[test]
fn schnorr_matches_bip_340() {
    let key = schnorr::SecretKey::new(&hex(&format!("{:064x}", 3))).unwrap();
    let signature = hex(concat!(
        "e907831f80848d1069a5371b402410364bdf1c5f8307b0084c55f1ce2dca8215",
        "25f66a4a85ea8b71e482a74f382d2ce5ebeee8fdb2172f477df4900d310536c0"
    ));
    assert_eq!(key.sign(&[0; 32]), signature);
    assert!(schnorr::verify(&key.public(), &[0; 32], &signature));
    assert!(!schnorr::verify(&key.public(), &[1; 32], &signature));
    assert!(!schnorr::verify(&[0; 33], &[0; 32], &signature));
}

#[test]
fn keys_are_in_range_and_never_printed() {
    assert!(SigningKey::new(&[0; 32]).is_none() && SigningKey::new(&[255; 32]).is_none());
    let printed = format!("{:?} {:?}", SigningKey::new(&[0xab; 32]), schnorr::SecretKey::new(&[0xab; 32]));
    assert!(!printed.contains("abab") && !printed.contains("171, 171"), "{printed}");
}
