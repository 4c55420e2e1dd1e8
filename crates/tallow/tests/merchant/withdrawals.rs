//! Withdrawals that the bank rejects while it can sign nothing.

use crate::rig::{Market, until};
use serde_json::json;

/// booth-6
#[test]
fn a_withdrawal_that_is_rejected_in_a_freeze_is_pending() {
    let (market, till) = Market::with_shop(&[]);
    till.sell("1", 100, &market.issue(100));
    till.ok("PUT", "withdrawals/w", json!({ "amount": 60, "destination": "account 7" }));
    assert_eq!(till.balance(), 40);
    market.run(&["freeze", "1", "--dir=bank"]);
    until("the freeze", || till.get("")["balance"]["frozen"] == 40);
    market.run(&["treasury", "--dir=bank", "reject", "1"]);

    until("the rejection", || till.get("withdrawals/w")["state"] == "pending");
    assert_eq!(till.get("")["balance"]["tied_up"], 60);
    market.serve();
    assert_eq!(till.get("withdrawals/w")["state"], "pending");
    market.run(&["unfreeze", "1", "--dir=bank"]);
    until("its return", || till.get("withdrawals/w")["state"] == "returned");
    assert_eq!(till.balance(), 100);
}
