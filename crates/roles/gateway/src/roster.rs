//! Who the bank's members are.
//!
//! Signers pass on each new list. But a gateway that was cut off while all of its signers were replaced would never
//! hear of their successors, so while it has no signer it asks the sequencers.

use std::time::Duration;
use tallow_protocol::message::view::ViewQuery;
use tallow_protocol::{Context, Edition, Member, NoJob, Role, View};

const ASK_EVERY: Duration = Duration::from_secs(1);

pub(crate) struct Roster {
    members: Vec<Member>,
    /// Of the view that they come from. Those from the configuration count as the bank's first.
    edition: Edition,
    ask_at: Duration,
}

impl Roster {
    pub(crate) fn new(members: &[Member]) -> Self {
        Self { members: members.to_vec(), edition: Edition::default(), ask_at: ASK_EVERY }
    }

    /// Takes the members of a view, and says whether it is newer than the last.
    pub(crate) fn learn(&mut self, view: &View) -> bool {
        let is_newer = view.edition().is_news_to(self.edition);
        if is_newer {
            (self.members, self.edition) = (view.members.clone(), view.edition());
        }
        is_newer
    }

    /// Has it take the next view's members, whatever its version.
    pub(crate) fn forget_edition(&mut self) {
        self.edition = Edition::default();
    }

    /// Pings to the missing signers bring the turns that this needs.
    pub(crate) fn flush(&mut self, has_signer: bool, cx: &mut Context<NoJob>) {
        if has_signer {
            self.ask_at = cx.now + ASK_EVERY;
        } else if cx.now >= self.ask_at {
            self.ask_at = cx.now + ASK_EVERY;
            for sequencer in self.members.iter().filter(|member| member.role == Role::Sequencer) {
                cx.send(sequencer.id, ViewQuery { id: 0, edition: self.edition, seen: Default::default() });
            }
        }
    }
}
