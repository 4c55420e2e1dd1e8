//! What a recovery keeps of the time that other histories reached.

use super::*;

/// A sale that the fork refused as late must stay unpaid, whatever the clocks say afterwards (kb-16).
#[test]
fn the_furthest_time_of_a_fork_goes_into_the_new_generation() {
    let (mut bank, mut fork) = (Bank::new(0, 20), summary(2, 0, 10));
    fork.ledger.furthest_time = fixture::START + 3600;
    bank.store_on(15, fork);
    let merge_jobs = bank.plan().unwrap().merge_jobs;
    let options = RecoverOptions { accepted_loss: Some(1000), last_payout: Some(0), ..RecoverOptions::default() };
    let (mut admin, mut cx) = (Admin::new(recover(options), fixture::view(2).members), Context::new(1));
    let install = (0..800).find_map(|tick| {
        cx.now = Duration::from_millis(25 * tick);
        let generation = bank.log_of(1).report.fence;
        merge_jobs
            .iter()
            .for_each(|(source, merge_jobs)| bank.store_of(source.0).taken = (generation, merge_jobs.clone()));
        bank.serve(&mut admin, &mut cx)
    });
    let install = install.unwrap_or_else(|| panic!("no generation began: {:?}", admin.progress()));
    assert_eq!((install.parent.ledger.furthest_time, install.recovery.furthest_time), (0, fixture::START + 3600));
}
