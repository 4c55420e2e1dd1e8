//! Names that expire, and the query that looks names up.

use super::*;
use tallow_cashu::SaleState::{TooOld, Unused, Used};
use tallow_cashu::{Sale, SaleNames, SaleState, SalesRequest};

const YEAR: u64 = 365 * 24 * 3600;

/// A name that is good until this many seconds after the start.
fn sale(name: u8, expiry: Option<u64>) -> Sale {
    Sale { name: Hex([name; 32]), expiry: expiry.map(|seconds| fixture::START + seconds) }
}

fn swap(rig: &Rig, coin: &str, sale: Sale) -> Operation {
    Operation::Swap(SwapRequest { sale: Some(sale.into()), ..rig.swap(coin, &format!("for {coin}")) })
}

fn query(sales: &[Sale]) -> Operation {
    Operation::Sales(SalesRequest { sales: sales.into() })
}

fn states(outcome: Outcome) -> Vec<SaleState> {
    let Outcome::Sales(response) = outcome else { panic!("expected states, not {outcome:?}") };
    response.states
}

#[test]
fn a_used_name_is_refused_with_every_other_expiry() {
    let expiries = [None, Some(1), Some(YEAR / 3), Some(YEAR / 2), Some(9 * YEAR)];
    // Periods end at different distances from these.
    for (start, first) in (0..4).flat_map(|quarter| expiries.map(|it| (quarter * YEAR / 4, it))) {
        let mut rig = Rig::new();
        rig.view.time += start;
        let sale = |expiry: Option<u64>| sale(1, expiry.map(|it| start + it));
        assert!(matches!(rig.run(swap(&rig, "a", sale(first))), Outcome::Swapped(_)));
        for second in expiries.map(sale) {
            assert_eq!(code(rig.run(swap(&rig, "b", second))), Code::SaleCollected);
            assert_eq!(states(rig.run(query(&[second]))), [Used]);
        }
        rig.view.time += YEAR;
        assert_eq!(code(rig.run(swap(&rig, "b", sale(Some(YEAR + 1))))), Code::SaleCollected);
    }
}

#[test]
fn a_swap_uses_all_its_names_or_none() {
    let mut rig = Rig::new();
    let named = |rig: &Rig, coin: &str, first, more: &[Sale]| {
        let names = SaleNames { first, more: more.iter().map(|sale| sale.name).collect() };
        Operation::Swap(SwapRequest { sale: Some(names), ..rig.swap(coin, &format!("for {coin}")) })
    };
    let [a, b, c, d, e, f, g] = [1, 2, 3, 4, 5, 6, 7].map(|name| sale(name, None));
    for more in [&[a][..], &[b, b], &[b, c, d, e, f, g], &[Sale::of_treasury("1")]] {
        assert_eq!(code(rig.run(named(&rig, "x", a, more))), Code::Malformed);
    }
    assert!(matches!(rig.run(named(&rig, "x", sale(1, Some(9)), &[b])), Outcome::Swapped(_)));
    assert_eq!(code(rig.run(named(&rig, "y", c, &[d, b]))), Code::SaleCollected);
    assert_eq!(states(rig.run(query(&[a, b, c, d]))), [Used, Used, Unused, Unused]);
}

#[test]
fn past_its_expiry_a_name_serves_only_retries() {
    let mut rig = Rig::new();
    let sales = [sale(1, Some(2)), sale(2, Some(2)), sale(3, None)];
    rig.pass(2, 1);
    let first = rig.run(swap(&rig, "a", sales[0]));
    assert!(matches!(first, Outcome::Swapped(_)));
    assert_eq!(states(rig.run(query(&sales))), [Used, Unused, Unused]);

    rig.pass(3, 2);
    assert_eq!(rig.run(swap(&rig, "a", sales[0])), first);
    assert_eq!(code(rig.run(swap(&rig, "b", sales[1]))), Code::SaleExpired);
    assert_eq!(states(rig.run(query(&sales))), [Used, TooOld, Unused]);
    assert!(matches!(rig.run(swap(&rig, "b", sales[2])), Outcome::Swapped(_)));

    // Nothing needs its record any more, so that can be deleted.
    rig.view.time += 3 * YEAR;
    rig.deleted_sales = Some(tallow_protocol::sale_epoch(sales[0].expiry, fixture::START));
    assert_eq!(states(rig.run(query(&sales))), [TooOld, TooOld, Used]);
}

#[test]
fn a_swap_that_cleared_in_time_is_not_refused_on_the_word_of_a_lagging_store() {
    let mut rig = Rig::new();
    let swap = swap(&rig, "a", sale(1, Some(0)));
    let first = rig.run(swap.clone());
    rig.pass(1, 1);
    let (mut task, mut need) = rig.start(swap);
    // Even a refresh can be from before the second in which the name expired.
    for _ in 0..3 {
        let progress = match &need {
            Need::Refresh => Progress::Refreshed(1),
            read => rig.read(read, &[0, 1, 2]),
        };
        need = rig.give(&mut task, progress);
    }
    assert_eq!(rig.finish(&mut task, need), first);
}

#[test]
fn unused_needs_the_leader_and_a_store_that_has_caught_up() {
    let mut rig = Rig::new();
    rig.run(swap(&rig, "a", sale(1, None)));
    let (mut task, need) = rig.start(query(&[sale(1, None)]));
    assert!(matches!(need, Need::Refresh));
    let read = rig.give(&mut task, Progress::Refreshed(NOW));
    let again = rig.give(&mut task, rig.read(&read, &[0]));
    assert_eq!(states(rig.finish(&mut task, again)), [Used]);
}

#[test]
fn a_name_that_was_deleted_under_wrong_clocks_is_not_used_again() {
    let mut rig = Rig::new();
    let used = sale(1, Some(5));
    let first = rig.run(swap(&rig, "a", used));
    assert!(matches!(first, Outcome::Swapped(_)));
    rig.deleted_sales = Some(tallow_protocol::sale_epoch(used.expiry, fixture::START));
    for again in [Some(5), None, Some(YEAR / 2), Some(9 * YEAR)].map(|expiry| sale(1, expiry)) {
        assert_eq!(rig.run(swap(&rig, "b", again)), Outcome::Unknown(Doubt::Unavailable));
    }
    assert_eq!(rig.run(swap(&rig, "a", used)), first);
    assert!(matches!(rig.run(Operation::Swap(rig.swap("b", "for b"))), Outcome::Swapped(_)));

    // So soon after its expiry, "too old" would mean that it was never used.
    rig.pass(6, 1);
    for again in [used, sale(1, None), sale(1, Some(9))] {
        assert_eq!(rig.run(query(&[again])), Outcome::Unknown(Doubt::Unavailable));
    }
}

#[test]
fn a_used_name_stays_used_while_log_time_is_years_back() {
    // By the later times, one keyset has been active for longer than look-ups reach.
    for used_at in (0..12).map(|quarter| quarter * YEAR / 4) {
        let mut rig = Rig::new();
        rig.view.time += used_at;
        let sales = [sale(1, Some(used_at + 5)), sale(2, None), sale(1, None)];
        assert!(matches!(rig.run(swap(&rig, "a", sales[0])), Outcome::Swapped(_)));
        rig.apply(1, &Command::Rewind(fixture::START - 2 * YEAR));
        assert_eq!([0, 2].map(|n| code(rig.run(swap(&rig, "b", sales[n])))), [Code::SaleCollected; 2]);
        assert_eq!(states(rig.run(query(&sales))), [Used, Unused, Used]);
        assert_eq!(states(rig.run(query(&[sales[1]; 1000]))), [Unused; 1000]);
        assert!(matches!(rig.run(swap(&rig, "b", sales[1])), Outcome::Swapped(_)));
    }
}

/// relic-4
#[test]
fn a_used_name_stays_used_while_log_time_is_years_ahead_until_it_is_deleted() {
    let mut rig = Rig::new();
    let (used, again) = (sale(1, Some(5)), sale(1, Some(4 * YEAR + 5)));
    assert!(matches!(rig.run(swap(&rig, "a", used)), Outcome::Swapped(_)));
    rig.view.time += 4 * YEAR;
    assert_eq!(code(rig.run(swap(&rig, "b", again))), Code::SaleCollected);
    assert_eq!(states(rig.run(query(&[again]))), [Used]);
    rig.deleted_sales = Some(tallow_protocol::sale_epoch(used.expiry, fixture::START));
    assert_eq!(states(rig.run(query(&[again]))), [Unused]);
    assert!(matches!(rig.run(swap(&rig, "b", again)), Outcome::Swapped(_)));
}

/// tape-6
#[test]
fn a_signer_that_has_only_the_banks_first_view_collects_no_sale_twice() {
    let (mut rig, used) = (Rig::new(), sale(1, Some(3 * YEAR + 5)));
    let first_view = rig.view.clone();
    rig.view.time += 3 * YEAR;
    rig.view.epochs[0].starts_at += 3 * YEAR;
    assert!(matches!(rig.run(swap(&rig, "a", used)), Outcome::Swapped(_)));
    let present_view = std::mem::replace(&mut rig.view, first_view);
    rig.is_synced = false;
    let (mut task, need) = rig.start(swap(&rig, "b", used));
    (rig.view, rig.is_synced) = (present_view, true);
    assert_eq!(code(rig.finish(&mut task, need)), Code::SaleCollected);
}
