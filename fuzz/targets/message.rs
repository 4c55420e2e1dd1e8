//! Messages between nodes, entries of the log and stored witnesses. What decodes must survive encoding.
#![no_main]

use borsh::{BorshDeserialize, BorshSerialize};
use tallow_protocol::message::operation::Outcome;
use tallow_protocol::{Entry, Message, witness};

fn round_trip<T: BorshSerialize + BorshDeserialize + PartialEq>(mut bytes: &[u8]) {
    if let Ok(value) = T::deserialize(&mut bytes) {
        assert!(borsh::from_slice::<T>(&borsh::to_vec(&value).unwrap()).unwrap() == value);
    }
}

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    round_trip::<Message>(bytes);
    // A message leaves its outcomes encoded. Its swaps are decoded when it is compared.
    round_trip::<Outcome>(bytes);
    round_trip::<Entry>(bytes);
    if let Some(text) = witness::unpack(bytes) {
        assert_eq!(witness::unpack(&witness::pack(&text)), Some(text));
    }
});
