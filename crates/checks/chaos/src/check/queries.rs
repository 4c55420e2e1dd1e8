//! Rules about status and restore.

use super::fact::{Reply, Restore, State, Status, When};
use super::history::{History, Slot, Spend, places_of};
use super::report::{Report, Rule};
use crate::crypto::{KeysetId, Point};
use std::collections::{HashMap, HashSet};

/// The first call to show each coin as spent, under its keyset and under none.
type Sightings = HashMap<(Option<KeysetId>, Point), When>;

pub fn check(history: &History, report: &mut Report) {
    let (sightings, mut names) = (sightings(history), HashMap::new());
    for (when, status) in &history.statuses {
        let named = status.states.iter().filter_map(|state| history.named_by(status.keyset, state));
        let inputs = named.flat_map(|index| &history.spends[index].terms.inputs);
        let implied: HashSet<_> =
            inputs.filter(|input| status.keyset.is_none_or(|id| id == input.keyset)).map(|input| input.point).collect();
        for state in &status.states {
            let (y, sighting) = (state.y, sightings.get(&(status.keyset, state.y)));
            if state.is_spent {
                report.count("states that were SPENT");
                check_spent(history, *when, status, state, report);
            } else if let Some(earlier) = sighting.filter(|earlier| earlier.done < when.sent) {
                report.breach(Rule::StaysSpent, &[*earlier, *when], format_args!("{y} was spent, and then UNSPENT"));
            } else if implied.contains(&y) {
                report.breach(Rule::StaysSpent, &[*when], format_args!("half of a spend is shown, without {y}"));
            }
            if let (Some(keyset), Some(name)) = (status.keyset, state.spent_by)
                && let Some((_, other)) = names.insert((keyset, y), (name, *when)).filter(|(old, _)| *old != name)
            {
                report.breach(Rule::Once, &[other, *when], format_args!("{y} was spent by two spends"));
            }
        }
    }
    for (when, reply, restore) in &history.restores {
        check_restore(history, *when, *reply, restore, report);
    }
}

fn sightings(history: &History) -> Sightings {
    let mut sightings = Sightings::new();
    let mut sight = |keyset: Option<KeysetId>, y, when: When| {
        for scope in [keyset, None] {
            let first = sightings.entry((scope, y)).or_insert(when);
            *first = std::cmp::min_by_key(*first, when, |when| when.done);
        }
    };
    for spend in &history.spends {
        let inputs = &spend.terms.inputs;
        // "Already spent" says which coin it means only if there is just one.
        let refusals = spend.attempts.iter().filter(|it| it.reply == Reply::Refused(11001) && inputs.len() == 1);
        for when in refusals.map(|attempt| attempt.when).chain(spend.shown) {
            inputs.iter().for_each(|input| sight(Some(input.keyset), input.point, when));
        }
    }
    for (when, status) in &history.statuses {
        status.states.iter().filter(|state| state.is_spent).for_each(|state| sight(status.keyset, state.y, *when));
    }
    sightings
}

fn check_spent(history: &History, when: When, status: &Status, state: &State, report: &mut Report) {
    let y = state.y;
    let named = history.named_by(status.keyset, state).map(|index| &history.spends[index]);
    // A melt's `spent_by` cannot be worked out from the documents, so any name may be a melt's.
    let fits =
        |spend: &&Spend| named.map_or(state.spent_by.is_none() || spend.id.is_none(), |it| std::ptr::eq(it, *spend));
    // Tombstones name no keyset, so an archived keyset answers for all the archived ones.
    let is_tombstone = |keyset| state.spent_by.is_none() && history.may_be_archived(keyset, when.done);
    let scope = status.keyset.filter(|&keyset| !is_tombstone(keyset));
    let spends = history.spenders(scope, y).filter(fits).filter(|spend| history.may_have_run(spend, when.done));
    let spends: Vec<_> = spends.flat_map(|spend| places_of(spend, scope, y).map(move |place| (spend, place))).collect();
    if spends.is_empty() {
        return report.breach(Rule::NoBurn, &[when], format_args!("{y} is SPENT, but by no spend that was sent"));
    }
    let holds = |test: &dyn Fn(&Spend, usize) -> bool| spends.iter().any(|(spend, place)| test(spend, *place));
    if state.spent_by.is_none() {
        report.count("states that came from tombstones");
        if !holds(&|spend, place| is_tombstone(spend.terms.inputs[place].keyset)) {
            report.breach(Rule::Proofs, &[when], format_args!("{y} has no spent_by, though it is not archived"));
        }
        return;
    }
    if state.keyset.is_some_and(|keyset| !holds(&|spend, place| spend.terms.inputs[place].keyset == keyset)) {
        report.breach(Rule::Proofs, &[when], format_args!("{y} was not spent under the keyset that its state names"));
    }
    let opened_it = |spend: &Spend, place: usize| {
        let mut showings = spend.attempts.iter().map(|attempt| &attempt.showings[place]);
        showings.any(|showing| showing.witness == state.witness && showing.opens_at.is_some())
    };
    if !holds(&opened_it) {
        report.breach(Rule::Proofs, &[when], format_args!("the witness of {y} is not one that opened its lock"));
    }
    if status.wants_receipts {
        report.count("receipts");
        let receipt = state.receipt.as_ref().filter(|receipt| receipt.is_genuine);
        if !receipt.is_some_and(|receipt| holds(&|spend, place| spend.terms.inputs[place] == receipt.coin)) {
            report.breach(Rule::Proofs, &[when], format_args!("the receipt for {y} is missing or wrong"));
        }
    }
}

fn check_restore(history: &History, when: When, reply: Reply, restore: &Restore, report: &mut Report) {
    let is_kept = |keyset| history.keysets.contains_key(&keyset) && !history.may_be_archived(keyset, when.done);
    if matches!(reply, Reply::Refused(_) | Reply::TooOld) && restore.asked.iter().all(|item| is_kept(item.keyset)) {
        report.breach(Rule::Grounds, &[when], "a restore of keysets that are kept was turned away");
    }
    if reply != Reply::Done {
        return;
    }
    let found: HashSet<_> = restore.found.iter().map(|signed| (signed.output.keyset, signed.output.point)).collect();
    for item in restore.asked.iter().filter(|item| is_kept(item.keyset)) {
        let (key, point) = ((item.keyset, item.point), item.point);
        if found.contains(&key) {
            report.count("outputs restored");
            continue;
        }
        let payer = history.users(&Slot::Output(item.keyset, point)).find(|spend| spend.took_effect());
        let mut sightings =
            payer.and_then(|spend| spend.shown).into_iter().chain(history.signed.get(&key).map(|it| it.1));
        if let Some(earlier) = sightings.find(|earlier| earlier.done < when.sent) {
            report.breach(Rule::NoBurn, &[earlier, when], format_args!("{point} was paid for, and is not restored"));
        } else if payer.is_some_and(|spend| spend.terms.outputs.iter().any(|it| found.contains(&(it.keyset, it.point))))
        {
            report.breach(Rule::NoBurn, &[when], format_args!("half of a spend is restored, without {point}"));
        }
    }
}
