//! What a payer of release 0.3.0 can tell of a sale.

use super::*;
use tallow_cashu::{SpendId, side_digest};

/// That release reads no marks, so for plain coins this is its whole rule.
fn knows_the_payee(invoice: &Invoice, evidence: &Evidence) -> bool {
    let receipts = || evidence.coins.iter().map(|coin| &coin.receipt);
    let spend = SpendId::new(&side_digest(receipts().map(|coin| (coin.id, coin.amount, coin.y))), &invoice.outputs);
    !evidence.coins.is_empty() && receipts().all(|receipt| receipt.spent_by == spend.spent_by(&receipt.y))
}

#[test]
#[ignore = "known bug: sale-2"]
#[should_panic(expected = "an old payer takes the payee for a stranger")]
fn a_payer_that_reads_no_marks_knows_the_payee_of_a_plain_invoice() {
    let [fresh, crowded] = [0, 40].map(|unpaid| {
        let (mut bank, mut payer, mut shop) = world(0);
        (0..unpaid).for_each(|_| _ = shop.wallet.invoice(31, None, None).unwrap());
        let invoice = shop.wallet.invoice(500, None, None).unwrap();
        let token = payer.pay(&mut bank, &invoice).unwrap();
        assert_eq!(shop.receive(&mut bank, &token).unwrap(), Closing::Cleared { amount: 500 });
        knows_the_payee(&invoice, &evidence(payer.settle(&mut bank, invoice.id()).unwrap()))
    });
    assert!(fresh);
    assert!(crowded, "an old payer takes the payee for a stranger");
}
