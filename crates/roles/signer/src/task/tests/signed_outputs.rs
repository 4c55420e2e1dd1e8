//! Requests whose signature covers their outputs, but not those outputs' keysets.

use super::deposits::call;
use super::*;
use tallow_cashu::SpendId;
use tallow_cashu::lock::{self, Condition};
use tallow_cashu::treasury::{MeltRequest, MintRequest, QuoteVersion};

/// A SIG_ALL swap and a locked mint that were signed for the active keyset, with their outputs moved to this one.
fn moved_to(epoch: EpochNumber, quote: MintQuote, rig: &Rig) -> [Operation; 2] {
    let output = |secret, epoch| vec![BlindedMessage { id: rig.keyset(epoch), ..rig.output(secret, 8) }];
    let condition = Condition { sig_all: true, ..Condition::to_key(Hex(rig.treasury.public())) };
    let (mut inputs, active) = (vec![rig.coin(&condition.to_secret(&[7; 32]).unwrap(), 8)], rig.view.active_epoch());
    lock::sign(&mut inputs, &output("a", active.number), None, &[&rig.treasury], None).unwrap();
    let mint = MintRequest { quote, outputs: output("b", active.number), signature: None };
    let signature = Some(Hex(rig.treasury.sign(&mint.digests()[1].0)));
    [
        Operation::Swap(SwapRequest { inputs, outputs: output("a", epoch), sale: None }),
        call(Call::Mint(MintRequest { quote, outputs: output("b", epoch), signature })),
    ]
}

/// A locked quote of 8, whose deposit is in the books.
fn paid_quote(rig: &mut Rig) -> MintQuote {
    let pubkey = Some(Hex(rig.treasury.public()));
    let quote = MintQuote { version: QuoteVersion::V2, amount: 8, nonce: Hex([1; 16]), pubkey };
    let writes = traces::money(&quote.request(), &rig.known()).collect();
    rig.records.extend(Claim { spend: SpendId(Hex([1; 32])), writes, ..Claim::blank() }.into_records());
    quote
}

/// coffer-13
#[test]
fn signed_outputs_clear_under_the_active_keyset_alone() {
    let mut rig = Rig::new();
    let quote = paid_quote(&mut rig);
    let length = rig.view.terms.schedule.active;
    rig.pass(length, 1);
    assert!(rig.view.epochs.iter().all(|epoch| epoch.state == tallow_protocol::EpochState::Issuing));

    for request in moved_to(3, quote, &rig) {
        assert_eq!(rig.run(request), Outcome::Unknown(Doubt::NotActive));
    }
    for request in moved_to(1, quote, &rig) {
        assert_eq!(code(rig.run(request)), Code::KeysetInactive);
    }
    let requests = moved_to(2, quote, &rig);
    let answers = requests.clone().map(|request| rig.run(request));
    assert!(matches!(answers, [Outcome::Swapped(_), Outcome::Swapped(_)]));
    rig.pass(2 * length, 2);
    assert_eq!(requests.map(|request| rig.run(request)), answers);
}

/// assay-5
#[test]
fn a_signed_melts_spare_blank_is_of_the_active_keyset_too() {
    let (mut rig, quote) = (Rig::new(), MeltQuote::with_password(4, "DE01".into(), Hex([1; 16])));
    let condition = Condition { sig_all: true, ..Condition::to_key(Hex(rig.treasury.public())) };
    let (mut inputs, mut blanks) =
        (vec![rig.coin(&condition.to_secret(&[7; 32]).unwrap(), 8)], ["a", "b"].map(|it| rig.output(it, 0)));
    lock::sign(&mut inputs, &blanks, Some(&quote.to_string()), &[&rig.treasury], None).unwrap();
    let outcomes = [2, 1].map(|epoch| {
        blanks[1].id = rig.keyset(epoch);
        rig.run(call(Call::Melt(MeltRequest {
            quote: quote.clone(),
            inputs: inputs.clone(),
            outputs: Some(blanks.into()),
        })))
    });
    assert!(matches!(outcomes, [Outcome::Unknown(Doubt::NotActive), Outcome::Treasury(_)]), "{outcomes:?}");
}

/// assay-7
#[test]
fn the_amounts_of_a_mint_under_the_earlier_message_cannot_be_exchanged() {
    let mut rig = Rig::new();
    let quote = paid_quote(&mut rig);
    let [exchanged, signed] = [[4, 2, 2], [2, 2, 4]].map(|amounts| {
        let outputs = ["a", "b", "c"].into_iter().zip(amounts).map(|(secret, amount)| rig.output(secret, amount));
        let mint = MintRequest { quote, outputs: outputs.collect(), signature: None };
        let signature = Some(Hex(rig.treasury.sign(&mint.digests()[0].0)));
        rig.run(call(Call::Mint(MintRequest { signature, ..mint })))
    });
    assert_eq!(code(exchanged), Code::SignatureInvalid);
    assert!(matches!(signed, Outcome::Swapped(_)));
}

/// assay-7
#[test]
fn the_earlier_message_opens_a_mint_exactly_if_its_sum_has_one_split_into_so_many_outputs() {
    fn splits(sum: u64, least: u64) -> Vec<Vec<u64>> {
        let firsts = (least..=sum).filter(|it| it.is_power_of_two());
        let each = |first| splits(sum - first, first).into_iter().map(move |rest| [vec![first], rest].concat());
        if sum == 0 { vec![Vec::new()] } else { firsts.flat_map(each).collect() }
    }
    let mut rig = Rig::new();
    let (quote, output) = (paid_quote(&mut rig), rig.output("a", 1));
    for all in (1..=20).map(|sum| splits(sum, 1)) {
        for split in &all {
            let outputs = split.iter().map(|&amount| BlindedMessage { amount, ..output }).collect();
            let mut mint = MintRequest { quote, outputs, signature: None };
            mint.signature = Some(Hex(rig.treasury.sign(&mint.digests()[0].0)));
            let opens = rig.tools.check(&[Deal::Mint(&mint).authority().unwrap()]) == [Checked::Holds];
            assert_eq!(opens, all.iter().filter(|other| other.len() == split.len()).count() == 1, "{split:?}");
        }
    }
}

/// assay-6
#[test]
fn an_output_that_was_moved_to_the_next_keyset_opens_to_its_owner_and_to_no_usual_witness() {
    for sig_all in [false, true] {
        let mut rig = Rig::new();
        let owner = Condition::to_key(Hex(rig.treasury.public()));
        let secret = Condition { sig_all, ..owner.clone() }.to_secret(&lock::bind_nonce([8; 32], &rig.keyset(1), 8));
        let (secret, first) = (secret.unwrap(), Condition { sig_all: true, ..owner }.to_secret(&[7; 32]).unwrap());
        let mut swap = rig.swap(&first, &secret);
        lock::sign(&mut swap.inputs, &swap.outputs, None, &[&rig.treasury], None).unwrap();
        rig.pass(rig.view.terms.schedule.active, 1);
        swap.outputs[0].id = rig.keyset(2);
        assert!(matches!(rig.run(Operation::Swap(swap)), Outcome::Swapped(_)));

        let [named, moved] = [1, 2].map(|epoch| {
            let outputs = vec![BlindedMessage { id: rig.keyset(2), ..rig.output(&epoch.to_string(), 8) }];
            let mut inputs = vec![rig.coin_of(epoch, &secret, 8)];
            lock::sign(&mut inputs, &outputs, None, &[&rig.treasury], None).expect("the moved coin is burnt");
            SwapRequest { inputs, outputs, sale: None }
        });
        for (mut swap, other) in [(named.clone(), &moved), (moved.clone(), &named)] {
            swap.inputs[0].witness.clone_from(&other.inputs[0].witness);
            assert_eq!(code(rig.run(Operation::Swap(swap))), Code::ProofInvalid);
        }
        for swap in [moved, named] {
            assert!(matches!(rig.run(Operation::Swap(swap)), Outcome::Swapped(_)));
        }
    }
}
