//! Takes the mark that the treasury kept, and gives it a new one.
//!
//! The signer adds the old mark to its own, and every read index carries those. So the answer comes only from a leader whose
//! log holds it, and a bank that lacks it stops. The bank's own signature makes a mark evidence. The treasury's key
//! guards only the new mark, since a bank that is stopped or restored may not know the present one.
//!
//! A revoked key is a thief's, who must not be able to stop the bank. So a mark under such a key is only compared with the
//! log's outline, and if the log lacks it, its caller alone is refused.

use crate::task::treasury::{authorized, reader_check, reply};
use crate::task::{Known, Need, Progress, Stop, unexpected};
use crate::work::{Check, Checked};
use smallvec::smallvec;
use tallow_cashu::treasury::{Answer, FreshMark, MarkQuery, SignedMark};
use tallow_cashu::{Code, Point, Refusal};
use tallow_protocol::{LastSeen, Position};

pub(in crate::task) enum MarkExchange {
    /// Under the keys that cannot be revoked, which needs no view.
    CheckingMark,
    /// To learn which of the other keys are revoked.
    Refreshing,
    /// Under the revoked keys and the rest, with the position of the refresh.
    SortingMark(Position),
    Comparing,
    Showing,
    /// These two have the new mark.
    CheckingCaller(String),
    Attesting(String),
}

impl MarkExchange {
    pub fn start(query: &MarkQuery, known: &Known) -> (Self, Need) {
        match query.seen {
            Some(_) => (Self::CheckingMark, check_mark([known.secrets.unrevoked_receipt_keys()], query)),
            None => (Self::Showing, Need::Refresh),
        }
    }

    pub fn advance(&mut self, progress: Progress, query: &MarkQuery, known: &Known) -> Result<Need, Stop> {
        let damaged = || Refusal::new(Code::Malformed, "the mark is damaged, or not this bank's");
        let seen = || query.seen.as_ref().map_or(Some(LastSeen::default()), SignedMark::decode).ok_or_else(damaged);
        let need;
        (*self, need) = match (&*self, progress) {
            (Self::CheckingMark, Progress::Checked(results)) if results[0] == Checked::Holds => {
                (Self::Showing, Need::Show(seen()?))
            }
            (Self::CheckingMark, Progress::Checked(_)) => (Self::Refreshing, Need::Refresh),
            // A bank that has gone back to before a revocation must still know the key that it had afterwards.
            (Self::Refreshing, Progress::Refreshed(position)) => {
                let keys = known.secrets.receipt_keys_around(&known.view.receipt_key(), known.view);
                (Self::SortingMark(position), check_mark(keys, query))
            }
            (Self::SortingMark(position), Progress::Checked(results)) => match results[..] {
                [Checked::Holds, _] => (Self::Comparing, Need::Feeds(*position)),
                [_, Checked::Holds] => (Self::Showing, Need::Show(seen()?)),
                _ => return Err(damaged().into()),
            },
            (Self::Comparing, Progress::Feeds { payouts: log, .. }) => {
                let old = seen()?.mark;
                if !log.history.covers(&old) && old.generation() >= log.given_up_before {
                    return Err(lacked("the bank has gone back to before the mark, or it is of a rival history"));
                }
                (Self::Showing, Need::Mark)
            }
            (Self::Showing, Progress::Refreshed(_)) => (Self::Showing, Need::Mark),
            // The real bank has the same keys, and would take a mark of this generation for proof that it has gone back.
            (Self::Showing, Progress::Mark(_)) if known.view.is_drill() => {
                return Err(Refusal::new(Code::Malformed, "this bank is a restore drill, which gives no marks").into());
            }
            (Self::Showing, Progress::Mark(new)) => {
                // No read index can carry such a mark.
                if !new.lineage.includes(seen()?.mark.generation()) {
                    return Err(lacked("the mark is of a rival history, which no recovery of this bank has met"));
                }
                let digest = MarkQuery::digest(&known.view.charter.receipt_key, query.seen.as_ref());
                let caller = reader_check(digest, query.signature, known.view);
                (Self::CheckingCaller(SignedMark::encode(&new)), Need::Check(smallvec![caller]))
            }
            (Self::CheckingCaller(mark), Progress::Checked(results)) => {
                authorized(&results)?;
                let digests = [SignedMark::digest(mark)].into_iter().chain(query.answer_digest(mark));
                (Self::Attesting(mark.clone()), Need::Attest(digests.collect()))
            }
            (Self::Attesting(mark), Progress::Attested(signatures)) => {
                let mark = SignedMark { mark: mark.clone(), signature: signatures[0] };
                return Ok(reply(match signatures.get(1) {
                    Some(&fresh_signature) => Answer::FreshMark(FreshMark { mark, fresh_signature }),
                    None => Answer::Mark(mark),
                }));
            }
            (_, progress) => unexpected(&progress),
        };
        Ok(need)
    }
}

/// For each list of keys, asks whether one of them signed the query's mark.
fn check_mark(lists: impl IntoIterator<Item = Vec<Point>>, query: &MarkQuery) -> Need {
    let digests = Vec::from_iter(query.seen.iter().map(|seen| SignedMark::digest(&seen.mark)));
    let signature = query.seen.as_ref().map(|seen| seen.signature);
    Need::Check(lists.into_iter().map(|keys| Check::Signature { keys, digests: digests.clone(), signature }).collect())
}

/// Refuses a mark that the log lacks, since a new one in its place would bury the evidence.
fn lacked(why: &str) -> Stop {
    let detail = format!("{why}; `tallow recover` states that loss if it finds the mark in treasury/seen.json");
    Refusal::new(Code::Malformed, detail).into()
}
