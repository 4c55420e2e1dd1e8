//! Which coins pay.

use super::*;

/// A wallet that holds exactly these coins.
fn holding(bank: &mut Bank, coins: &[u64], fee_ppk: u64) -> User {
    let mut user = User::create(bank, 1);
    for &coin in coins {
        let is_exact =
            |sum: &u64| sum.checked_sub((u64::from(sum.count_ones()) * fee_ppk).div_ceil(1000)) == Some(coin);
        if let Some(sum) = (coin..coin + 64).find(is_exact) {
            user.fund(bank, sum);
        }
    }
    user
}

#[test]
fn coins_that_cost_more_than_they_are_worth_are_left_out() {
    let (mut bank, mut payer, _) = world(2000);
    let mut user = User::create(&mut bank, 3);
    for amount in [16, 1, 1, 1, 1, 1, 1, 1] {
        let (_, token) = payer.send(&mut bank, amount);
        user.receive(&mut bank, &token).unwrap();
    }
    assert_eq!(user.send(&mut bank, 6).1.amount(), 8);
    assert_eq!(user.available(), 7 + 6);
}

#[test]
fn frozen_coins_are_left_out_until_they_thaw() {
    let (mut bank, mut payer, _) = world(0);
    bank.now += LIFE * 6 / 10;
    bank.rotate();
    bank.frozen = Some(0);
    payer.catch_up(&mut bank);
    payer.fund(&mut bank, 1024);
    payer.send(&mut bank, 1000);
    let balance = payer.wallet.balance();
    assert_eq!((balance.available, balance.frozen, balance.tied_up), (24, 1000, 0));
    assert_eq!(payer.fail_to_send(&mut bank, 25), Obstacle::Funds { needed: 25, available: 24, frozen: 1000 });
    bank.frozen = None;
    payer.catch_up(&mut bank);
    payer.send(&mut bank, 1024);
}

/// shop-5, with so few coins in each keyset that none is worth merging by itself.
#[test]
fn coins_that_are_spread_thinly_over_many_keysets_are_merged() {
    let (mut bank, _, mut shop) = world(0);
    for _ in 0..14 {
        bank.now += 1;
        bank.rotate();
        shop.restart(&mut bank);
        (0..4).for_each(|_| shop.fund(&mut bank, 511));
    }
    // A command refreshes again when its refreshes have ended, and so merges what the first ones brought together.
    (0..2).for_each(|_| shop.catch_up(&mut bank));
    assert_eq!(shop.available(), 56 * 511);
    assert!(shop.wallet.coins().len() <= 256, "{} coins are left", shop.wallet.coins().len());
}

proptest::proptest! {
    #![proptest_config(proptest::test_runner::Config::with_cases(64))]

    #[test]
    fn the_wallet_pays_whenever_any_choice_of_coins_can(
        exponents in proptest::collection::vec(0..5u32, 1..9),
        fee_ppk in 0..3000u64,
    ) {
        let mut bank = Bank::new(fee_ppk);
        let mut user = holding(&mut bank, &exponents.iter().map(|exponent| 1 << exponent).collect::<Vec<_>>(), fee_ppk);
        let coins: Vec<_> = user.wallet.coins().iter().map(|coin| coin.amount).collect();
        let buys = |choice: u32| {
            let sum: u64 = coins.iter().enumerate().filter(|(place, _)| choice >> place & 1 == 1).map(|(_, coin)| coin).sum();
            sum.saturating_sub((u64::from(choice.count_ones()) * fee_ppk).div_ceil(1000))
        };
        let most = (0..1 << coins.len()).map(buys).max().unwrap();
        // A token of `count` coins can have any value of at least `count` with at most that many bits set.
        let cost = |amount: u64| {
            let total = |count: u64| amount + (count * fee_ppk).div_ceil(1000);
            (1..64).filter(|&count| (total(count).count_ones().into()..=total(count)).contains(&count)).map(total).min()
        };
        let largest = (1..=most).rev().find(|&amount| cost(amount).is_some_and(|cost| cost <= most));
        assert!(matches!(user.fail_to_send(&mut bank, largest.unwrap_or(0) + 1), Obstacle::Funds { .. }));
        if let Some(amount) = largest {
            user.send(&mut bank, amount);
        }
    }
}

#[test]
#[ignore = "known bug: patron-7"]
#[should_panic(expected = "a coin that buys nothing counts as available")]
fn a_coin_that_is_worth_less_than_its_fee_is_not_available() {
    let mut bank = Bank::new(2000);
    let mut user = User::create(&mut bank, 1);
    user.fund(&mut bank, 5);
    assert_eq!(Vec::from_iter(user.wallet.coins().iter().map(|coin| coin.amount)), [1]);
    assert!(user.available() == 0, "a coin that buys nothing counts as available");
}
