//! A gateway that starts in a zone whose sequencer lacks a commit.

use crate::rig::{Rig, body, keyset};
use serde_json::json;
use tallow_cashu::Hex;
use tallow_protocol::Command;

/// log-7. The borrowed view turns out to be of a lost history, and later than the bank's.
#[test]
fn borrowed_keysets_are_listed_as_not_current_and_give_way_to_any_others() {
    let mut rig = Rig::cold();
    let own = rig.view.clone();
    rig.view.apply(100, &Command::Reseed(Hex([9; _])));
    let lost = json!(keyset(rig.view.active_epoch().number));
    let list = |rig: &mut Rig, borrows: bool| {
        rig.signers.iter_mut().for_each(|signer| (signer.borrows, signer.ready) = (borrows, !borrows));
        rig.run(1000);
        let page = body(&rig.get("/v1/keysets", false));
        let has_lost = page["keysets"].as_array().unwrap().iter().any(|it| it["id"] == lost && it["active"] == true);
        (has_lost, page["current"] != false)
    };
    assert_eq!(list(&mut rig, true), (true, false));
    rig.view = own;
    assert_eq!(list(&mut rig, false), (false, true));
}
