//! Checks that the closing sweep left nothing out. Without it a lost spend could go unseen, so a gap means "unknown".

use super::fact::Reply;
use super::history::History;
use super::report::Report;
use std::collections::HashSet;

pub fn check(history: &History, report: &mut Report) {
    // After a loss the open spends cannot be settled, and a census takes the sweep's place.
    if history.census.is_some() {
        return;
    }
    for _ in history.spends.iter().filter(|spend| !spend.is_settled()) {
        report.gap("spends were never settled");
    }
    if !history.spends.iter().any(|spend| spend.took_effect()) {
        report.gap("records hold no spend that took effect");
    }
    let Some(closing) = history.closing else { return report.gap("closing sweeps did not begin") };

    let statuses = history.statuses.iter().filter(|(when, _)| when.sent >= closing).map(|(_, status)| status);
    let seen: HashSet<_> = statuses.flat_map(|it| it.states.iter().map(|state| (it.keyset, state.y))).collect();
    let inputs = history.spends.iter().flat_map(|spend| &spend.terms.inputs);
    let due = inputs.flat_map(|input| [(None, input.point), (Some(input.keyset), input.point)]);
    for _ in due.chain(history.coins.keys().map(|coin| (Some(coin.keyset), coin.point))).filter(|it| !seen.contains(it))
    {
        report.gap("coins have no closing status");
    }

    let is_answer = |reply: &Reply| !matches!(reply, Reply::NotYet | Reply::Failed);
    let restores = history.restores.iter().filter(|(when, reply, _)| when.sent >= closing && is_answer(reply));
    let asked: HashSet<_> = restores.flat_map(|(.., it)| &it.asked).map(|item| (item.keyset, item.point)).collect();
    let outputs = history.spends.iter().flat_map(|spend| &spend.terms.outputs);
    for _ in outputs.filter(|it| history.keysets.contains_key(&it.keyset) && !asked.contains(&(it.keyset, it.point))) {
        report.gap("outputs have no closing restore");
    }
}
