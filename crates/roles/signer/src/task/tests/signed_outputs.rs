//! Requests whose signature covers their outputs, but not those outputs' keysets.

use super::deposits::call;
use super::*;
use tallow_cashu::SpendId;
use tallow_cashu::lock::{self, Condition};
use tallow_cashu::treasury::{MintRequest, QuoteVersion};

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

/// coffer-13
#[test]
fn signed_outputs_clear_under_the_active_keyset_alone() {
    let mut rig = Rig::new();
    let pubkey = Some(Hex(rig.treasury.public()));
    let quote = MintQuote { version: QuoteVersion::V2, amount: 8, nonce: Hex([1; 16]), pubkey };
    let writes = traces::money(&quote.request(), &rig.known()).collect();
    rig.records.extend(Claim { spend: SpendId(Hex([1; 32])), writes, payout: None }.into_records());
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
