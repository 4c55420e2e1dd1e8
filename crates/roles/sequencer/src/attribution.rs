//! The words in which the log records an operator's change.

use tallow_protocol::{Command, Member, Schedule, Terms, View};

/// Longer words are cut, since the ledger keeps a thousand of them.
const BYTES_MAX: usize = 300;

/// What a command does to `view`, unless it changes nothing.
pub(crate) fn describe(command: &Command, view: &View) -> Option<String> {
    let addressed = |node: &Member| format!("{} at {}", node.name, node.address);
    let mut words = match command {
        Command::Audit => return None,
        Command::Freeze { epoch, frozen: true } => format!("froze epoch {epoch}"),
        Command::Freeze { epoch, frozen: false } => format!("unfroze epoch {epoch}"),
        Command::GiveUpSeed(seed) => format!("gave up the seed {seed} for lost"),
        Command::Reseed(seed) => format!("moved to the seed {seed}"),
        Command::TreasuryKeys(keys) => difference("treasury keys", &view.treasury_keys, keys, ToString::to_string),
        Command::FeedKeys(keys) => difference("feed keys", &view.controls.feed_keys, keys, ToString::to_string),
        Command::Operators(all) => difference("operators", &view.controls.operators, all, |it| it.name.clone()),
        Command::Members(members) => difference("members", &view.members, members, addressed),
        Command::Enrol(enrolment) => difference("nodes to come", &view.registry.enrolled, &enrolment.nodes, addressed),
        Command::Pause { service, paused } => {
            format!("{} {}", if *paused { "paused" } else { "resumed" }, service.name())
        }
        Command::SetTerms(terms) => {
            let (old, new) = (list_terms(&view.terms), list_terms(terms));
            format!("set {}", new.into_iter().filter(|term| !old.contains(term)).collect::<Vec<_>>().join(", "))
        }
        Command::Revoke { keep, .. } => format!("revoked every seed but {keep}"),
        Command::Place(_) => "moved ranges between stores".into(),
        Command::Authorities(authorities) => {
            format!("moved the certificate authorities to step {}", authorities.version)
        }
        Command::AcceptLoss { sum, .. } => format!("raised the accepted losses to {sum}"),
        Command::ResumeMints(_) => "resumed mints after a loss".into(),
        Command::Recount(_) => "raised the books to the records that a recovery pooled".into(),
        Command::CorrectDeposits(_) => "corrected the totals of deposits".into(),
        Command::SetArchive(Some(archive)) => format!("moved to the archive {archive}"),
        Command::MoveArchive(_) => "began a change of archive".into(),
        Command::SetArchive(None) => "gave up the archive".into(),
        Command::SetAtRisk(Some(limit)) => format!("limited the value at risk to {limit}"),
        Command::SetAtRisk(None) => "lifted the limit on the value at risk".into(),
        Command::RetireArchiveKeys(below) => format!("retired the archive's keys below number {below}"),
        Command::Switch(switch) => format!("switched to the program {}", switch.to),
        other => format!("{other:?}"),
    };
    if words.len() > BYTES_MAX {
        words.replace_range(words.floor_char_boundary(BYTES_MAX).., "…");
    }
    Some(words)
}

fn difference<T: PartialEq>(subject: &str, old: &[T], new: &[T], name: impl Fn(&T) -> String) -> String {
    let added = new.iter().filter(|it| !old.contains(it)).map(|it| format!("added {}", name(it)));
    let removed = old.iter().filter(|it| !new.contains(it)).map(|it| format!("removed {}", name(it)));
    let steps: Vec<_> = added.chain(removed).collect();
    format!("{subject}: {}", if steps.is_empty() { "the same".into() } else { steps.join(", ") })
}

/// Free text comes last, so that it cannot crowd out a figure.
fn list_terms(Terms { name, contacts, notice, fee_ppk, schedule, limits }: &Terms) -> [String; 6] {
    let [deposit, payout, issue, outstanding] = [limits.deposit, limits.payout, limits.issue, limits.outstanding]
        .map(|limit| limit.map_or("none".into(), |amount| amount.to_string()));
    let Schedule { active, spendable, retry_window } = schedule;
    [
        format!("fee_ppk {fee_ppk}"),
        format!("limits (deposit {deposit}, payout {payout}, issue {issue}, outstanding {outstanding})"),
        format!("epochs (active {active}s, spendable {spendable}s, retry_window {retry_window}s)"),
        format!("name {name:?}"),
        format!("contacts {contacts:?}"),
        format!("notice {:?}", notice.as_deref().unwrap_or_default()),
    ]
}
