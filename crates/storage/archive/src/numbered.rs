//! Folders of numbered objects.
//!
//! A bucket lists only forwards, a thousand names at a time, and a file system lists a whole folder. So number 1,234,567 is
//! named `000001/234/567`, and either end of any series is found with three short listings.

use crate::{Archive, Error, Fetched, seal};
use std::ops::RangeInclusive;

const FAN_OUT: u64 = 1000;

/// The end of a series from which to look.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum End {
    Lowest,
    Highest,
}

pub(crate) fn name(folder: &str, number: u64) -> String {
    format!("{folder}/{:06}/{:03}/{:03}", number / FAN_OUT / FAN_OUT, number / FAN_OUT % FAN_OUT, number % FAN_OUT)
}

impl Archive {
    /// Up to a thousand of the numbers in `range` that exist, from one end on. It is empty only if there are none.
    pub(crate) fn numbers(&self, folder: &str, range: RangeInclusive<u64>, end: End) -> Result<Vec<u64>, Error> {
        self.numbers_under(&self.path(folder), (0, FAN_OUT * FAN_OUT), &range, end)
    }

    /// The folder's numbers begin at `first`, and each of its parts stands for `step` of them.
    fn numbers_under(
        &self,
        path: &str,
        (first, step): (u64, u64),
        range: &RangeInclusive<u64>,
        end: End,
    ) -> Result<Vec<u64>, Error> {
        let width = if step == FAN_OUT * FAN_OUT { 6 } else { 3 };
        let mut parts = self.parts(path, width)?;
        if end == End::Highest {
            parts.reverse();
        }
        let starts = parts.iter().map(|part| (part, first + part * step));
        let starts = starts.filter(|(_, start)| start <= range.end() && start + step > *range.start());
        if step == 1 {
            return Ok(starts.map(|(_, number)| number).collect());
        }
        for (part, start) in starts {
            let numbers = self.numbers_under(&format!("{path}/{part:0width$}"), (start, step / FAN_OUT), range, end)?;
            if !numbers.is_empty() {
                return Ok(numbers);
            }
        }
        Ok(Vec::new())
    }

    /// All numbers that exist, in order.
    pub(crate) fn all_numbers(&self, folder: &str) -> Result<Vec<u64>, Error> {
        let mut level = vec![(self.path(folder), 0)];
        for width in [6, 3] {
            let mut below = Vec::new();
            for (path, high) in level {
                let parts = self.parts(&path, width)?.into_iter();
                below.extend(parts.map(|part| (format!("{path}/{part:0width$}"), high * FAN_OUT + part)));
            }
            level = below;
        }
        let mut all = Vec::new();
        for (path, high) in level {
            all.extend(self.parts(&path, 3)?.into_iter().map(|part| high * FAN_OUT + part));
        }
        Ok(all)
    }

    /// The names in one folder that are numbers of this width, in order.
    fn parts(&self, path: &str, width: usize) -> Result<Vec<u64>, Error> {
        let names = self.bucket.list(path)?.into_iter();
        let names = names.filter(|name| name.len() == width && name.bytes().all(|byte| byte.is_ascii_digit()));
        let mut parts = Vec::from_iter(names.filter_map(|name| name.parse().ok()));
        parts.sort_unstable();
        Ok(parts)
    }

    /// Whether listings show the numbers from one to `count`.
    pub(crate) fn has_first(&self, folder: &str, count: u64) -> Result<bool, Error> {
        Ok(self.all_numbers(folder)?.iter().filter(|number| (1..=count).contains(*number)).count() as u64 == count)
    }

    /// The objects up to `limit`, from the highest down. Each is read only when the caller comes to it.
    pub(crate) fn read_down<'a, T: seal::Body>(
        &'a self,
        folder: &'a str,
        limit: u64,
    ) -> impl Iterator<Item = Result<(u64, Fetched<T>), Error>> + 'a {
        let (mut limit, mut listed) = (limit, Vec::new().into_iter());
        let mut next = move || {
            if listed.len() == 0 && limit > 0 {
                listed = self.numbers(folder, 1..=limit, End::Highest)?.into_iter();
            }
            let Some(number) = listed.next() else { return Ok(None) };
            limit = number - 1;
            Ok(Some((number, self.fetch_one(&name(folder, number))?)))
        };
        std::iter::from_fn(move || next().transpose())
    }

    /// The highest number that exists, up to `limit`.
    pub(crate) fn last_number(&self, folder: &str, limit: u64) -> Result<Option<u64>, Error> {
        Ok(self.numbers(folder, 0..=limit, End::Highest)?.first().copied())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::SimBucket;

    #[test]
    fn both_ends_are_found_across_folders_and_among_strangers() {
        let archive = SimBucket::new().archive();
        for name in [5, 999, 1000, 1_000_001].map(|number| name("a", number)).iter().chain([&"a/.DS_Store".into()]) {
            archive.create(name, &()).unwrap();
        }
        let last = |limit| archive.last_number("a", limit).unwrap();
        assert_eq!([u64::MAX, 1_000_000, 999, 4].map(last), [Some(1_000_001), Some(1000), Some(999), None]);
        let lowest = |first| archive.numbers("a", first..=u64::MAX, End::Lowest).unwrap();
        assert_eq!([0, 1001].map(lowest), [vec![5, 999], vec![1_000_001]]);
        assert_eq!(archive.all_numbers("a").unwrap(), [5, 999, 1000, 1_000_001]);
    }
}
