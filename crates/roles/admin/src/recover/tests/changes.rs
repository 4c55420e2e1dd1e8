//! The operator's changes that a lost history held.

use super::*;
use crate::recover::RecoveryReport;
use tallow_cashu::Hex;
use tallow_protocol::{EpochState, Role, View};

/// The founders' view with every node of these zones replaced by one whose id is 20 higher.
fn replaced(zones: &[u32]) -> Vec<Member> {
    let mut members = fixture::view(2).members;
    for member in members.iter_mut().filter(|it| zones.contains(&((it.id.0 - 1) % 3 + 1))) {
        (member.id, member.name) = (NodeId(member.id.0 + 20), format!("new-{}", member.name));
    }
    members
}

impl Bank {
    /// Switches off the nodes that the roster lacks, and starts its new ones on empty disks.
    fn follow(&mut self, roster: &[Member]) {
        self.answers.retain(|node, _| roster.iter().any(|member| member.id == *node));
        for Member { id: NodeId(id), role, .. } in roster.iter().filter(|member| member.id.0 > 20) {
            match role {
                Role::Sequencer => self.log(*id, 0, 0).report.lost = Some(LogId::MAX),
                Role::Store => self.store(*id, 0),
                Role::Signer => self.answer(*id, Vec::new(), Holdings::Nothing),
                _ => {}
            }
        }
    }
}

/// The source and the input copy of each merge job.
fn readings(plan: &Plan) -> Vec<(u32, u32)> {
    plan.merge_jobs
        .iter()
        .flat_map(|(source, merge_jobs)| merge_jobs.iter().map(|merge_job| (source.0, merge_job.input_copy.0)))
        .collect()
}

fn view_after(plan: &Plan) -> View {
    plan.view()
}

/// leads-5, tools-8
#[test]
fn a_copy_from_before_the_machines_were_replaced_goes_on_with_the_new_ones() {
    for (zones, voters, position) in [(&[1, 3][..], [21, 2, 23], 10), (&[1, 2, 3], [21, 22, 23], 0)] {
        let (mut bank, roster) = (Bank::new(20, 10), replaced(zones));
        bank.follow(&roster);
        let plan = bank.plan_for(&roster).unwrap();
        assert_eq!((&plan.voters[..], plan.choice.parent.history.head().position), (&voters.map(NodeId)[..], position));
        let view = plan.view();
        assert!(view.members.len() == roster.len() && roster.iter().all(|node| view.members.contains(node)));
        assert!(view.placement.ranges.iter().flat_map(|range| range.stores()).all(|id| view.member(id).is_some()));
        assert!(view.registry.access.revoked.contains(&NodeId(1)) && plan.exposure() == Exposure::Unknown);
    }
}

/// leads-13
#[test]
fn a_move_that_was_finished_in_lost_history_gives_the_ranges_to_the_stores_that_hold_them() {
    let (mut bank, roster, mut moving) = (Bank::new(20, 10), replaced(&[1, 2, 3]), summary(1, 20, 10));
    let view = &mut moving.ledger.view;
    view.apply(9, &Command::Members([&view.members[..], &roster].concat()));
    view.placement
        .ranges
        .iter_mut()
        .for_each(|it| it.incoming = it.replicas.iter().map(|id| NodeId(id.0 + 20)).collect());
    let finished: Vec<_> = view.placement.ranges.iter().map(|range| (range.incoming.clone(), Vec::new())).collect();
    bank.follow(&roster);
    (30..=35).for_each(|id| bank.store_on(id, moving.clone()));
    let ranges = view_after(&bank.plan_for(&roster).unwrap()).placement.ranges;
    assert!(ranges.into_iter().map(|range| (range.replicas, range.incoming)).eq(finished));
}

#[test]
fn a_removed_store_is_read_and_unlisted_though_it_alone_has_records() {
    let (mut bank, roster) = (Bank::new(20, 10), replaced(&[1]));
    bank.follow(&roster);
    bank.store(13, 10);
    [14, 15].into_iter().for_each(|id| bank.store(id, 0));
    bank.answer(5, vec![summary(1, 20, 11).history.head()], Holdings::Nothing);
    let plan = bank.plan_for(&roster).unwrap();
    assert!(plan.view().member(NodeId(13)).is_none() && plan.unrecorded.is_empty());
    assert_eq!((readings(&plan), plan.removed_used.contains(&NodeId(13))), (vec![(14, 13)], true));
}

/// vault-6, sift-3
#[test]
fn a_removed_store_is_never_a_source() {
    let (mut bank, roster) = (Bank::new(20, 10), replaced(&[1, 2, 3]));
    bank.follow(&roster);
    (10..=15).for_each(|id| bank.store(id, 10));
    bank.silence(&[32, 35]);
    let plan = bank.plan_for(&roster).unwrap();
    assert!(plan.view().members.iter().all(|node| roster.contains(node)) && plan.unrecorded.is_empty());
    assert!(plan.sources().iter().all(|source| source.store.0 >= 30));
    assert_eq!(
        Vec::from_iter(readings(&plan).iter().map(|it| it.1).collect::<std::collections::BTreeSet<_>>()),
        [10, 13]
    );
}

/// Store 10 has been replaced, and its backup is at position 10. Those of the other stores are at 4, and the logs are lost.
fn with_the_newest_backup_replaced() -> (Bank, Vec<Member>) {
    let (mut bank, mut roster) = (Bank::new(20, 4), fixture::view(2).members);
    roster.iter_mut().filter(|it| it.id.0 == 10).for_each(|it| (it.id, it.name) = (NodeId(30), "new".into()));
    bank.follow(&roster);
    [10, 13].into_iter().for_each(|id| bank.store(id, 10));
    (bank, roster)
}

/// heir-1
#[test]
fn a_replaced_store_whose_backup_is_the_newest_is_read() {
    let (bank, roster) = with_the_newest_backup_replaced();
    let plan = bank.plan_for(&roster).unwrap();
    assert!(readings(&plan) == [(11, 10)] && plan.unrecorded.is_empty() && plan.view().member(NodeId(10)).is_none());
}

/// seal-2
#[test]
fn removed_stores_that_any_store_refuses_give_only_through_their_folders() {
    let mut bank = Bank::new(20, 10);
    let roster = [&fixture::view(2).members[..9], &replaced(&[1, 2, 3])[9..]].concat();
    bank.follow(&roster);
    (10..=15).for_each(|id| bank.store(id, 10));
    (1..=3).for_each(|id| bank.log(id, 10, 10).after_min = 6);
    bank.store_of(30).refused.extend((10..=15).map(NodeId));
    let plan = bank.plan_for(&roster).unwrap();
    assert!(readings(&plan).iter().all(|(_, input_copy)| *input_copy <= 3), "a revoked machine adds records unasked");
    assert_eq!((plan.missed.len(), plan.is_accepted(Some(0))), (6, false));
    [10, 13].into_iter().for_each(|id| bank.give_folder(id));
    let plan = bank.plan_for(&roster).unwrap();
    assert!(plan.missed.is_empty() && plan.unrecorded.is_empty() && plan.backups_used.len() == 2);
    assert!(plan.merge_jobs.values().flatten().all(|merge_job| merge_job.route == Route::Command));
}

/// heir-3
#[test]
fn replaced_stores_whose_backups_are_damaged_pool_what_they_have() {
    let (mut bank, roster) = (Bank::new(20, 10), replaced(&[1, 2, 3]));
    bank.follow(&roster);
    (10..=12).for_each(|id| bank.store(id, 10));
    (13..=15).for_each(|id| _ = bank.partial(id, 5));
    let input_copies = readings(&bank.plan_for(&roster).unwrap()).into_iter().map(|(_, input_copy)| input_copy);
    assert_eq!(std::collections::BTreeSet::from_iter(input_copies), [10, 13, 14, 15].into());
}

/// heir-5
#[test]
fn the_heirs_of_replaced_stores_read_those_and_the_logs() {
    let (mut bank, roster) = (Bank::new(20, 4), replaced(&[1, 2, 3]));
    let roster = [&fixture::view(2).members[..9], &roster[9..]].concat();
    bank.follow(&roster);
    (10..=15).for_each(|id| bank.store(id, 4));
    bank.log(1, 10, 10).after_min = 6;
    bank.answer(5, vec![summary(1, 20, 11).history.head()], Holdings::Nothing);
    let input_copies = readings(&bank.plan_for(&roster).unwrap()).into_iter().map(|(_, input_copy)| input_copy);
    assert_eq!(std::collections::BTreeSet::from_iter(input_copies), [1, 10, 13].into());
}

/// crate-1
#[test]
fn the_spends_that_only_a_removed_sequencer_holds_are_kept_though_its_removal_is_remembered() {
    let (mut bank, roster) = (Bank::new(20, 4), replaced(&[1, 2, 3]));
    bank.follow(&roster);
    (30..=35)
        .for_each(|id| bank.store_holding(id, summary(1, 20, 4), fixture::view(2).placement.owned_by(NodeId(id - 20))));
    bank.log(1, 10, 10).after_min = 6;
    bank.answer(5, vec![summary(1, 20, 11).history.head()], Holdings::Nothing);
    let plan = bank.plan_for(&roster).unwrap();
    assert_eq!(readings(&plan), [(30, 1), (33, 1)]);
    assert!(plan.removed_used.contains(&NodeId(1)), "the operator is not told");

    bank.store_of(31).summary.ledger.view.registry.access.revoked.insert(NodeId(1));
    let plan = bank.plan_for(&roster).unwrap();
    assert!(plan.merge_jobs.is_empty() && plan.missed.contains(&NodeId(1)) && !plan.is_accepted(Some(0)));
    bank.give_folder(1);
    let plan = bank.plan_for(&roster).unwrap();
    assert_eq!(
        (readings(&plan), plan.missed.contains(&NodeId(1))),
        (vec![(30, FOLDERS + 1), (33, FOLDERS + 1)], false)
    );
}

/// sim-10110901
#[test]
fn a_sequencer_whose_removal_only_an_access_file_remembers_is_named_and_gets_no_vote() {
    let mut bank = Bank::new(20, 4);
    let heir = Member { id: NodeId(20), name: "heir".into(), ..fixture::view(2).members[0].clone() };
    let roster = [&fixture::view(2).members[..], std::slice::from_ref(&heir)].concat();
    bank.follow(&roster);
    (10..=15).for_each(|id| bank.store(id, 4));
    let log = bank.log(1, 10, 10);
    log.after_min = 6;
    log.ledger.view.members.push(heir);
    bank.answer(5, vec![summary(1, 20, 11).history.head()], Holdings::Nothing);
    bank.store_of(10).refused.insert(NodeId(1));
    let plan = bank.plan_for(&roster).unwrap();
    assert!(plan.choice.origin != NodeId(1) && plan.missed == [NodeId(1)]);
    assert_eq!(plan.voters, [20, 2, 3].map(NodeId));
}

/// The report of a dry run by an operator whose folder has seen store 18, "former", join and leave.
fn report_with_a_former_store(mut bank: Bank, roster: Vec<Member>) -> Result<RecoveryReport, crate::Error> {
    let mut recover = Recover::new(RecoverOptions { dry_run: true, ..RecoverOptions::default() }, &roster);
    recover.remember_former(vec![Member { id: NodeId(18), name: "former".into(), ..roster[9].clone() }]);
    let (mut admin, mut cx) = (Admin::new(recover, roster), Context::new(1));
    while cx.halted.is_none() {
        cx.now += Duration::from_millis(25);
        bank.serve(&mut admin, &mut cx);
    }
    admin.finish()
}

/// crate-3
#[test]
fn a_removed_store_that_only_the_folder_knows_of_is_asked_once_history_is_lost() {
    let verdict = |runs: bool, is_remembered: bool| {
        let (mut bank, roster) = (Bank::new(20, 10), replaced(&[1, 2, 3]));
        bank.follow(&roster);
        bank.store_holding(18, summary(1, 20, 10), Slots::ALL.into());
        bank.silence(if runs { &[] } else { &[18] });
        bank.store_of(30).summary.ledger.view.registry.access.revoked.extend(is_remembered.then_some(NodeId(18)));
        let report = report_with_a_former_store(bank, roster).unwrap();
        (report.position, report.missed.contains(&"former".into()))
    };
    assert_eq!(verdict(true, false).0, 10);
    assert_eq!(verdict(false, false), (0, true));
    assert_eq!(verdict(true, true).0, 0, "a node whose removal is remembered has a say");
}

/// hinge-3
#[test]
fn a_removed_store_that_only_the_folder_knows_of_is_asked_for_slots_that_no_other_holds() {
    let verdict = |is_remembered: bool| {
        let (mut bank, roster) = (Bank::new(20, 10), replaced(&[1, 2, 3]));
        bank.follow(&roster);
        bank.silence(&[23, 26, 32, 35]);
        [30, 31, 33, 34].into_iter().for_each(|id| bank.store_holding(id, summary(1, 20, 0), SlotSet::default()));
        let mut held = summary(1, 20, 10);
        held.ledger.view.members.push(Member { id: NodeId(18), name: "former".into(), ..roster[9].clone() });
        bank.store_holding(18, held, Slots::ALL.into());
        bank.store_of(30).summary.ledger.view.registry.access.revoked.extend(is_remembered.then_some(NodeId(18)));
        report_with_a_former_store(bank, roster).map(|report| report.position)
    };
    assert_eq!(verdict(false).unwrap(), 10);
    assert!(matches!(verdict(true), Err(crate::Error::Refused(_))), "a node whose removal is remembered has a say");
}

/// hinge-2
#[test]
fn a_store_that_came_and_went_in_lost_history_is_missed_though_the_backups_agree() {
    for has_logs in [true, false] {
        let (mut bank, mut roster) = (Bank::new(20, 10), fixture::view(2).members);
        (1..=3).filter(|_| has_logs).for_each(|id| _ = bank.log(id, 10, 10));
        bank.answer(5, vec![summary(1, 20, 15).history.head()], Holdings::Nothing);
        roster[9].id = NodeId(30);
        bank.follow(&roster);
        assert_eq!(report_with_a_former_store(bank, roster).unwrap().missed, ["store-10", "former"]);
    }
}

/// reel-1
#[test]
fn a_store_that_left_in_lost_history_is_missed_though_the_backups_agree() {
    for has_logs in [true, false] {
        let (mut bank, mut roster) = (Bank::new(20, 10), fixture::view(2).members);
        (1..=3).filter(|_| has_logs).for_each(|id| _ = bank.log(id, 10, 10));
        bank.answer(5, vec![summary(1, 20, 15).history.head()], Holdings::Nothing);
        roster[9].name = "new".into();
        roster[9].id = NodeId(30);
        bank.follow(&roster);
        let verdict = |bank: &Bank| bank.plan_for(&roster).map(|plan| (plan.is_accepted(Some(0)), plan.missed));
        assert_eq!(verdict(&bank), Ok((false, vec![NodeId(10)])));
        bank.store(10, 0);
        assert_eq!(verdict(&bank), Ok((false, vec![NodeId(10)])), "an empty disk stands for the store's backup");
        bank.store(10, 10);
        assert_eq!(verdict(&bank), Ok((true, Vec::new())));
    }
}

/// sift-1
#[test]
fn a_store_that_was_only_enrolled_in_the_chosen_copy_is_missed_once_it_has_left() {
    let (mut bank, mut roster, mut copy) = (Bank::new(20, 10), fixture::view(2).members, summary(1, 20, 10));
    let enrolled = Member { id: NodeId(30), name: "enrolled".into(), ..roster[9].clone() };
    let registry = &mut copy.ledger.view.registry;
    (registry.enrolled, registry.last_id) = (vec![enrolled.clone()], Some(enrolled.id));
    (10..=15).for_each(|id| bank.store_on(id, copy.clone()));
    bank.answer(5, vec![summary(1, 20, 15).history.head()], Holdings::Nothing);
    roster.push(Member { id: NodeId(31), name: "heir".into(), ..enrolled.clone() });
    bank.store(31, 0);
    assert_eq!(bank.plan_for(&roster).unwrap().missed, [NodeId(30)]);
    roster.push(enrolled);
    assert!(bank.plan_for(&roster).unwrap().missed.is_empty(), "it has not been removed");
}

/// sift-4
#[test]
fn a_backup_does_not_serve_for_a_store_that_is_still_listed() {
    let mut bank = Bank::new(20, 10);
    (1..=3).for_each(|id| bank.log(id, 10, 10).after_min = 6);
    bank.silence(&[11, 12]);
    let (log, known) = (bank.log_of(1).clone(), bank.known(&[]));
    assert!(crate::recover::is_clearing(&log, &bank.inventory(&known)));
    bank.give_folder(10);
    assert!(!crate::recover::is_clearing(&log, &bank.inventory(&bank.known(&[]))));
}

/// sift-4
#[test]
fn ranges_whose_owners_are_removed_and_gone_get_new_ones_though_the_logs_are_whole() {
    let (mut bank, mut listed) = (Bank::new(20, 10), summary(1, 20, 10));
    let roster = [&fixture::view(2).members[..9], &replaced(&[1, 2, 3])[9..]].concat();
    listed.ledger.view.members.extend_from_slice(&roster[9..]);
    bank.follow(&roster);
    for id in 1..=3 {
        let log = bank.log(id, 10, 10);
        (log.ledger, log.after_min) = (listed.ledger.clone(), 6);
    }
    bank.prove();
    (30..=35).for_each(|id| bank.store_on(id, listed.clone()));
    let plan = bank.plan_for(&roster).unwrap();
    assert_eq!((plan.exposure(), plan.missed.len()), (Exposure::AtMost(80), 6));

    for id in 10..=15 {
        bank.store_on(id, listed.clone());
        bank.give_folder(id);
    }
    let plan = bank.plan_for(&roster).unwrap();
    assert_eq!(plan.exposure(), Exposure::Nothing);
    let Base::Stores(sources) = &plan.base else { panic!("no log can bring them") };
    assert!(sources.iter().fold(SlotSet::default(), |all, it| all.union(&it.slots)).covers(Slots::ALL));
    assert!(sources.iter().all(|it| plan.merge_jobs.contains_key(&it.store)) && plan.missed.is_empty());
    assert!(plan.view().members.iter().all(|node| roster.contains(node)));
}

/// The bank whose newest backup is of a replaced store, but a sequencer's disk is from after the removal.
fn with_a_removal_remembered() -> (Bank, Vec<Member>) {
    let (mut bank, roster) = with_the_newest_backup_replaced();
    let log = bank.log(1, 12, 12);
    log.after_min = 11;
    log.ledger.view.apply(11, &Command::Members(roster.clone()));
    let owners = log.ledger.view.placement.ranges.iter_mut().flat_map(|range| &mut range.replicas);
    owners.filter(|id| id.0 == 10).for_each(|id| *id = NodeId(30));
    (bank, roster)
}

/// heir-2
#[test]
fn a_replaced_store_that_cannot_be_used_is_named_and_its_value_asked_for() {
    let (bank, roster) = with_a_removal_remembered();
    let plan = bank.plan_for(&roster).unwrap();
    assert!(plan.missed.len() == 1 && !plan.is_accepted(Some(0)));
    assert!(
        plan.merge_jobs.values().flatten().all(|merge_job| merge_job.input_copy != NodeId(10)),
        "a revoked machine adds records unasked"
    );
}

/// heir-2
#[test]
fn the_backup_of_a_replaced_store_is_used_though_a_log_remembers_its_removal() {
    let (mut bank, roster) = with_a_removal_remembered();
    let folder = NodeId(FOLDERS + 10);
    let plan_with = |bank: &mut Bank| {
        bank.give_folder(10);
        let plan = bank.plan_for(&roster).unwrap();
        assert!(plan.merge_jobs.values().flatten().any(|merge_job| merge_job.input_copy == folder));
        plan
    };
    let plan = plan_with(&mut bank);
    assert!(plan.backups_used == [folder] && plan.missed.is_empty());

    // bolt-2
    bank.partial(10, 5);
    let plan = plan_with(&mut bank);
    assert!(plan.backups_damaged == [folder] && plan.backups_used.is_empty() && !plan.is_accepted(Some(0)));

    bank.store_on(10, summary(2, 20, 10));
    assert!(plan_with(&mut bank).are_books_short, "the records of another history pass for counted");
}

/// keep-3
#[test]
fn the_backup_of_a_store_that_was_still_filling_is_not_called_whole() {
    let (mut bank, roster) = with_a_removal_remembered();
    bank.store_of(10).complete = SlotSet::default();
    bank.give_folder(10);
    let plan = bank.plan_for(&roster).unwrap();
    assert!(
        plan.backups_damaged == [NodeId(FOLDERS + 10)] && plan.backups_used.is_empty() && plan.missed == [NodeId(10)]
    );
}

/// keep-2
#[test]
fn machines_that_release_0_1_added_are_kept() {
    let (mut bank, roster, mut old) = (Bank::new(20, 10), replaced(&[1, 2]), summary(1, 20, 10));
    bank.follow(&roster);
    old.ledger.view.registry = Default::default();
    [12, 15].into_iter().for_each(|id| bank.store_on(id, old.clone()));
    let plan = bank.plan_for(&roster).unwrap();
    assert_eq!(plan.voters, [21, 22, 3].map(NodeId));
    let view = plan.view();
    assert!(view.members.len() == roster.len() && roster.iter().all(|node| view.members.contains(node)));
}

/// sift-5
#[test]
fn a_machine_that_release_0_1_added_is_kept_though_none_was_removed() {
    let is_kept = |registry, is_roster_later: bool| {
        let (mut bank, mut roster, mut old) = (Bank::new(20, 10), fixture::view(2).members, summary(1, 20, 10));
        roster.push(Member { id: NodeId(30), name: "new".into(), ..roster[9].clone() });
        bank.follow(&roster);
        old.ledger.view.registry = registry;
        (10..=15).for_each(|id| bank.store_on(id, old.clone()));
        let mut known = bank.known(&roster);
        known.roster_version = old.ledger.view.version + u64::from(is_roster_later);
        view_after(&bank.inventory(&known).plan().unwrap()).member(NodeId(30)).is_some()
    };
    assert!(is_kept(fixture::view(2).registry, false));
    assert!(is_kept(Default::default(), true), "the new store is left out");
    assert!(!is_kept(Default::default(), false), "an old roster brings back a store that may have been removed");
}

/// The position up to which a loss calls every range intact, once empty stores have taken what they can of these backups.
fn intact_after_taking(backups: &[(u32, Position)], damaged: Option<u32>) -> Position {
    let (mut bank, roster) = (Bank::new(20, 10), replaced(&[1, 2, 3]));
    bank.follow(&roster);
    backups.iter().for_each(|&(id, position)| bank.store(id, position));
    damaged.into_iter().for_each(|id| _ = bank.partial(id, 5));
    backups.iter().for_each(|(id, _)| bank.give_folder(*id));
    bank.plan_for(&roster).unwrap().intact
}

/// bolt-3
#[test]
fn a_loss_gives_up_nothing_of_backups_that_make_every_range_whole() {
    assert_eq!(intact_after_taking(&[(10, 10), (11, 7), (13, 10)], None), 10);
    assert_eq!(intact_after_taking(&[(10, 10), (13, 8)], None), 8);
    assert_eq!(intact_after_taking(&[(10, 10)], None), 0);
    assert_eq!(intact_after_taking(&[(10, 10), (13, 10)], Some(13)), 0);
    assert_eq!(intact_after_taking(&[(10, 10), (13, 10), (14, 7)], Some(13)), 7);
}

/// bolt-3
#[test]
fn the_newer_of_two_ranges_backups_serves_the_next_recovery() {
    let mut bank = Bank::new(20, 10);
    bank.recover_with_loss(intact_after_taking(&[(10, 10), (13, 8)], None));
    bank.store(10, 10);
    bank.give_folder(10);
    (10..=12).for_each(|id| bank.store(id, 0));
    let plan = bank.plan().unwrap();
    assert!(plan.choice.origin.0 <= 3 && plan.backups_used == [NodeId(FOLDERS + 10)]);
}

/// strand-1
#[test]
fn the_folder_of_a_listed_store_is_read_and_ends_the_wait_for_it() {
    let mut bank = Bank::new(20, 10);
    (13..=14).for_each(|id| _ = bank.partial(id, 0));
    bank.give_folder(15);
    assert!(readings(&bank.plan().unwrap()).contains(&(13, FOLDERS + 15)));
    bank.store_of(FOLDERS + 15).complete = SlotSet::default();
    assert!(bank.plan().is_ok());
    bank.silence(&[FOLDERS + 15]);
    assert!(matches!(bank.plan(), Err(Blocker::Slots(..))));
}

/// vault-4
#[test]
fn an_amount_of_nothing_does_not_do_without_removed_stores_whose_worth_no_books_show() {
    let (mut bank, roster) = (Bank::new(20, 10), replaced(&[1, 2, 3]));
    bank.follow(&roster);
    let plan = bank.plan_for(&roster).unwrap();
    assert!(plan.missed.len() == 6 && plan.unrecorded.is_empty());
    assert_eq!([0, 1].map(|amount| plan.is_accepted(Some(amount))), [false, true]);
}

/// vault-4
#[test]
fn doing_without_the_backups_of_removed_stores_takes_the_value_of_their_records() {
    let (mut bank, mut roster) = (Bank::new(20, 10), replaced(&[1, 2, 3]));
    roster.extend(fixture::view(2).member(NodeId(15)).cloned());
    bank.follow(&roster);
    let plan = bank.plan_for(&roster).unwrap();
    assert_eq!(plan.missed, [10, 11, 12, 13, 14].map(NodeId));
    assert_eq!([0, 79, 80].map(|amount| plan.is_accepted(Some(amount))), [false, false, true]);
    bank.store(10, 10);
    let plan = bank.plan_for(&roster).unwrap();
    assert_eq!([0, 1].map(|amount| plan.is_accepted(Some(amount))), [false, true], "the others may have got further");
    (11..=14).for_each(|id| bank.store(id, 10));
    assert!(bank.plan_for(&roster).unwrap().is_accepted(Some(0)));
}

/// operator-12, operator-3
#[test]
fn a_freeze_a_seed_a_key_and_a_removal_that_only_the_folder_remembers_are_kept() {
    let (bank, mut later) = (Bank::new(20, 10), fixture::view(2));
    let members = later.members.iter().filter(|member| member.id != NodeId(4)).cloned().collect();
    let freeze = Command::Freeze { epoch: 1, frozen: true };
    let commands =
        [freeze, Command::Members(members), Command::Reseed(Hex([7; 16])), Command::TreasuryKeys(Vec::new())];
    (11..).zip(&commands).for_each(|(position, command)| later.apply(position, command));
    let own_marks = &[LastSeen { mark: summary(1, 20, 14).history.head(), ..LastSeen::default() }];
    let mut known = bank.known(&fixture::view(2).members);
    known.learn_view(&later);
    let view = view_after(&Inventory { own_marks, own_view: Some(&later), ..bank.inventory(&known) }.plan().unwrap());
    assert_eq!(View { version: later.version, ..view }, later);
    assert!(later.epochs[0].frozen && later.epochs[0].state == EpochState::Retired);
}

#[test]
fn terms_a_pause_and_a_revocation_that_only_the_folder_remembers_are_kept() {
    let (bank, mut later, keep) = (Bank::new(20, 10), fixture::view(2), Hex([7; 16]));
    let commands = [
        Command::SetTerms(tallow_protocol::Terms { fee_ppk: 5, ..later.terms.clone() }.into()),
        Command::Pause { service: tallow_protocol::Service::Payouts, paused: true },
        Command::Reseed(keep),
        Command::Revoke { keep, receipt_key: Hex([3; 33]) },
    ];
    (11..).zip(&commands).for_each(|(position, command)| later.apply(position, command));
    let own_marks = &[LastSeen { mark: summary(1, 20, 14).history.head(), ..LastSeen::default() }];
    let known = bank.known(&later.members);
    let view = view_after(&Inventory { own_marks, own_view: Some(&later), ..bank.inventory(&known) }.plan().unwrap());
    assert_eq!(View { version: later.version, ..view }, later);
}

/// desk-1
#[test]
fn a_freeze_a_seed_and_a_key_that_only_a_running_signer_knows_of_are_kept() {
    let (mut bank, mut later) = (Bank::new(20, 10), fixture::view(2));
    let commands =
        [Command::Freeze { epoch: 1, frozen: true }, Command::Reseed(Hex([7; 16])), Command::TreasuryKeys(Vec::new())];
    (11..).zip(&commands).for_each(|(position, command)| later.apply(position, command));
    bank.answer(4, vec![summary(1, 20, 13).history.head()], Holdings::View(Box::new(later.clone())));
    assert_eq!(View { version: later.version, ..view_after(&bank.plan().unwrap()) }, later);
}

/// backfill-1
#[test]
fn a_fork_that_never_saw_the_new_key_does_not_bring_back_the_old() {
    let (mut bank, mut own, mut fork) = (Bank::new(20, 10), summary(1, 20, 10), summary(2, 5, 30));
    own.ledger.view.apply(10, &Command::TreasuryKeys(Vec::new()));
    fork.ledger.view.apply(30, &Command::Freeze { epoch: 1, frozen: false });
    (10..15).for_each(|id| bank.store_on(id, own.clone()));
    bank.answer(
        4,
        vec![fork.history.head().next(Some(Term { number: 9, ..Term::default() }), [9; 16])],
        Holdings::View(Box::new(fork.ledger.view.clone())),
    );
    bank.store_on(15, fork);
    assert_eq!(view_after(&bank.plan().unwrap()).treasury_keys, []);
}

/// roll-3: a signer's key may be the successor of the backups' key, or if it is on a fork, the one before.
#[test]
fn no_key_comes_back_that_a_restarted_signer_may_have_seen_replaced() {
    let [second, third] = [vec![Hex([62; 33])], vec![Hex([63; 33])]];
    let keys_after = |rotate: fn(Vec<_>) -> Command, signers_keys: &[&Vec<_>]| {
        let (mut bank, mut own) = (Bank::new(20, 10), summary(1, 20, 10));
        let mut view = Box::new(View { version: 11, ..own.ledger.view.clone() });
        own.ledger.view.apply(10, &rotate(second.clone()));
        (10..=15).for_each(|id| bank.store_on(id, own.clone()));
        signers_keys.iter().for_each(|keys| view.apply(11, &rotate(keys.to_vec())));
        bank.answer(4, vec![summary(1, 20, 11).history.head()], Holdings::View(view));
        view_after(&bank.plan().unwrap()).treasury_keys
    };
    assert_eq!(keys_after(Command::TreasuryKeys, &[&second, &third]), third, "a view of both rotations counts");
    assert_eq!(keys_after(Command::TreasuryKeys, &[&third]), [], "a key that may have been replaced is back");
    assert_eq!(keys_after(Command::TreasuryKeys, &[&second]), second, "they agree");
    assert_eq!(keys_after(Command::TreasuryKeys, &[]), second, "the first key is older than any other");
    assert_eq!(keys_after(Command::TreasuryKeysUnrecorded, &[&second, &third]), [], "nothing shows their order");
}

#[test]
fn a_fork_with_a_higher_version_hides_no_freeze_that_another_signer_knows_of() {
    let mut bank = Bank::new(20, 10);
    for (id, version, epoch) in [(4, 11, 1), (5, 30, 2)] {
        let mut view = Box::new(fixture::view(2));
        view.apply(version, &Command::Freeze { epoch, frozen: true });
        let mark = summary(1, 20, 10).history.head().next(Some(Term { number: id, ..Term::default() }), [9; 16]);
        bank.answer(id as u32, vec![mark], Holdings::View(view));
    }
    assert!(view_after(&bank.plan().unwrap()).epochs.iter().all(|epoch| epoch.frozen));
}

/// vouch-1
#[test]
fn an_epoch_that_was_opened_and_frozen_after_the_backup_stays_frozen() {
    let (bank, mut later) = (Bank::new(20, 10), fixture::view(2));
    later.apply(11, &Command::Time(later.active_epoch().ends_at));
    later.apply(12, &Command::Freeze { epoch: 3, frozen: true });
    let own_marks = &[LastSeen { mark: summary(1, 20, 12).history.head(), ..LastSeen::default() }];
    let plan = Inventory { own_marks, own_view: Some(&later), ..bank.inventory(&bank.known(&[])) }.plan().unwrap();
    let mut view = plan.view();
    view.apply(12, &Command::Time(later.time));
    assert_eq!(view.epochs, later.epochs);
}

/// tally-2
#[test]
fn epochs_that_opened_or_expired_after_the_backup_do_not_wait_for_log_time() {
    let (bank, mut later) = (Bank::new(20, 10), fixture::view(2));
    later.apply(11, &Command::Time(later.active_epoch().expires_at));
    let own_marks = &[LastSeen { mark: summary(1, 20, 12).history.head(), ..LastSeen::default() }];
    let plan = Inventory { own_marks, own_view: Some(&later), ..bank.inventory(&bank.known(&[])) }.plan().unwrap();
    assert_eq!(plan.view().epochs, later.epochs);
}
