//! The leader's writes that are under way. Each is a create, and then a look that [confirms](tallow_archive::Archive::confirm) it.
//!
//! While commits wait for the archive, the next create overlaps that look. Creates never overlap one another, so whenever the
//! leader stops, the log has no gap unless the bucket has lost objects. See `journal/at-risk-zero.md`.

use super::job::{Call, Step};
use std::collections::VecDeque;
use std::time::Duration;
use tallow_archive::{Appended, Error, Tip, UNCONFIRMED_MAX, Unconfirmed};

/// The least time of a write is taken over so many.
const TIMES_KEPT: usize = 16;

/// What the shipper needs to know of a write once it has ended.
#[derive(Clone, Copy, Debug)]
pub(super) struct Write {
    /// That of its object.
    pub number: u64,
    pub began_at: Duration,
    /// Whether it reaches all that was replicated then.
    pub is_level: bool,
    pub needs_mark: bool,
}

#[derive(Debug)]
struct Attempt {
    write: Write,
    created: Option<Unconfirmed>,
    result: Option<Result<Appended, Error>>,
}

impl Attempt {
    fn has_failed(&self) -> bool {
        self.result.as_ref().is_some_and(|result| !matches!(result, Ok(Appended::Done(_))))
    }
}

#[derive(Debug, Default)]
pub(super) struct Writes {
    /// In the order of their objects, each of which follows the one before.
    attempts: VecDeque<Attempt>,
    /// The object of the last write, if that succeeded.
    last: Option<Tip>,
    /// How long the last writes that succeeded took.
    times: VecDeque<Duration>,
}

impl Writes {
    pub fn is_idle(&self) -> bool {
        self.attempts.is_empty()
    }

    /// Whether the last write succeeded, and made this object.
    pub fn has_written(&self, tip: &Tip) -> bool {
        self.last.as_ref() == Some(tip)
    }

    /// The object to create the next one after, if that may begin now. The log is known to reach `cursor`.
    pub fn next_after<'a>(&'a self, cursor: &'a Tip, may_overlap: bool) -> Option<&'a Tip> {
        let own = self.last.as_ref().filter(|_| self.has_written(cursor));
        let Some(newest) = self.attempts.back() else { return own.or(Some(cursor)) };
        let has_room = self.attempts.len() < UNCONFIRMED_MAX && !self.attempts.iter().any(Attempt::has_failed);
        let may_overlap = may_overlap && has_room && own.is_some_and(Tip::is_quick_to_follow);
        newest.created.as_ref().map(Unconfirmed::tip).filter(|_| may_overlap)
    }

    pub fn begin(&mut self, write: Write) {
        self.attempts.push_back(Attempt { write, created: None, result: None });
    }

    /// Takes in how a call for the object with this number has ended, and returns the call that follows from that.
    pub fn advance(&mut self, number: u64, step: Step) -> Option<Call> {
        let attempt = self.attempts.iter_mut().find(|it| it.write.number == number).expect("a write was under way");
        match step {
            Step::Created(object) => return Some(Call::Confirm(attempt.created.insert(*object).clone())),
            Step::Ended(result) => attempt.result = Some(result),
        }
        None
    }

    /// The next write that has ended, in order. One that has failed takes the later ones with it, however those ended: their looks
    /// have found only its object.
    pub fn pop(&mut self, now: Duration) -> Option<(Write, Result<Appended, Error>)> {
        let is_settled = self.attempts.iter().all(|attempt| attempt.result.is_some());
        let has_ended = |it: &mut Attempt| it.result.is_some() && (is_settled || !it.has_failed());
        let Attempt { mut write, result, .. } = self.attempts.pop_front_if(has_ended)?;
        if let Some(Ok(Appended::Done(tip))) = &result {
            self.last = Some((**tip).clone());
            self.times.truncate(TIMES_KEPT - 1);
            self.times.push_front(now - write.began_at);
        } else {
            self.attempts.drain(..).for_each(|later| write.needs_mark |= later.write.needs_mark);
            self.last = None;
        }
        Some((write, result?))
    }

    /// How long an entry may wait for the archive however little the bank has to do: for the create that is under way, which is
    /// about half of a write, and then for its own write.
    pub fn floor(&self) -> Duration {
        self.times.iter().min().map_or(Duration::ZERO, |least| *least * 3 / 2)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use tallow_archive::{SimBucket, TipState};

    #[test]
    fn a_write_counts_only_after_the_one_before_it_and_fails_with_that() {
        for is_first_confirmed in [true, false] {
            let (archive, mut writes, now) = (SimBucket::new().archive(), Writes::default(), Duration::ZERO);
            let mut tips = vec![Tip::default()];
            for number in [1, 2] {
                let object = archive.create_after(&tips[number as usize - 1], TipState::default(), Vec::new(), None);
                let object = object.unwrap().unwrap();
                tips.push(object.tip().clone());
                writes.begin(Write { number, began_at: now, is_level: true, needs_mark: number == 2 });
                assert!(matches!(writes.advance(number, Step::Created(object.into())), Some(Call::Confirm(_))));
            }
            let done = |number: usize| Step::Ended(Ok(Appended::Done(tips[number].clone().into())));
            writes.advance(2, done(2));
            assert!(writes.pop(now).is_none());
            writes.advance(1, if is_first_confirmed { done(1) } else { Step::Ended(Err(Error::Emptied)) });
            let ended =
                Vec::from_iter(std::iter::from_fn(|| writes.pop(now)).map(|(it, end)| (it.needs_mark, end.is_ok())));
            assert_eq!(ended, if is_first_confirmed { vec![(false, true), (true, true)] } else { vec![(true, false)] });
        }
    }
}
