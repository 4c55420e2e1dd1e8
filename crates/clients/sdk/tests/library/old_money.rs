//! Money that an app has left alone for long still comes back to it.

use crate::world::{Line, World, available, done};
use pollster::block_on;
use tallow_cashu::token::Token;
use tallow_sdk::WalletError;

/// Neither the words nor `tallow wallet` can reach those of a host's storage (pouch-2).
#[test]
fn an_archived_keysets_coins_are_handed_out_until_they_are_redeemed() {
    let world = World::new(0);
    let mut app = world.app(100);
    done(block_on(app.send("uncollected", 30)));
    assert_eq!(block_on(app.expired()).unwrap(), None);
    world.archive();
    world.line.set(Line::Down);
    assert!(matches!(block_on(app.expired()), Err(WalletError::Unreachable(_))));
    world.line.set(Line::Sound);
    let token = block_on(app.expired()).unwrap().unwrap();
    assert_eq!(block_on(app.expired()).unwrap().as_ref(), Some(&token));
    let token: Token = token.parse().unwrap();
    assert_eq!((token.amount(), block_on(app.balance()).unwrap().expired), (100, 100));

    let new = world.bank().redeem(&token).to_string();
    done(block_on(app.receive("redeemed", &new, None)));
    done(block_on(app.renew()));
    let balance = block_on(app.balance()).unwrap();
    assert_eq!((balance.available, balance.expired, balance.restoring), (100, 0, false));
    assert_eq!(block_on(app.expired()).unwrap(), None);
}

/// pouch-10
#[test]
fn renewals_bring_back_payouts_that_are_rejected_after_a_month() {
    let world = World::new(0);
    let mut app = world.app(40);
    (0..40).for_each(|id| _ = done(block_on(app.withdraw(&id.to_string(), 1, "account"))));
    world.bank().now += 31 * 24 * 3600;
    world.bank().rotate();
    done(block_on(app.renew()));
    (0..40).for_each(|number| world.bank().reject(number));
    (0..2).for_each(|_| _ = done(block_on(app.renew())));
    assert_eq!(available(&mut app), 40);
}
