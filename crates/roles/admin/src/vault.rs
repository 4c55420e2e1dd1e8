//! Decides whether a vault is fit to write bundles, or is older than the bank.
//!
//! Bundles replace those before them. So a vault that lacks a seed would erase it, and one that lacks the newest
//! authority would bring back a revoked one. Only fingerprints appear here.

use std::fmt;
use tallow_protocol::{Authorities, Fingerprint, View};

/// What a vault holds.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Holdings {
    /// Its seeds.
    pub seeds: Vec<Fingerprint>,
    /// The authorities whose keys it has.
    pub authority_keys: Vec<Fingerprint>,
    /// The authorities that it last knew the bank to trust.
    pub authorities: Authorities,
}

/// Where something was seen.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Source {
    /// The bank's log.
    Log,
    /// The file with this path.
    File(String),
    /// The metrics of the running node with this name. Nothing authenticates them, so they never widen trust.
    Node(String),
}

impl fmt::Display for Source {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Log => f.write_str("the bank's log"),
            Self::File(path) => f.write_str(path),
            Self::Node(name) => write!(f, "the running node {name}"),
        }
    }
}

/// What one source shows of the bank's keys.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Evidence {
    /// The source.
    pub source: Source,
    /// The seeds that it holds or uses.
    pub seeds: Vec<Fingerprint>,
    /// The authorities that it trusts, or the default if it does not say.
    pub authorities: Authorities,
}

impl Evidence {
    /// What a committed view shows.
    pub fn of_log(view: &View) -> Self {
        let seeds = view.epochs.iter().map(|it| it.seed).filter(|it| !view.controls.lost_seeds.contains(it)).collect();
        Self { source: Source::Log, seeds, authorities: view.registry.access.authorities.clone() }
    }
}

/// How a vault is out of date.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Stale {
    /// It lacks a seed that this source has.
    Seed(Source),
    /// It lacks the key of an authority that this source trusts.
    Authority(Source),
    /// This source has an authority that it does not know. Both are of format version 1, so either may be the old one.
    Unordered(Source),
    /// This node shows later authorities than any file, and the log could not confirm them.
    Unconfirmed(Source),
}

impl Holdings {
    /// The authorities with which the vault may write bundles, given all that is known of the bank.
    pub fn check(&self, evidence: &[Evidence]) -> Result<Authorities, Stale> {
        self.check_seeds(evidence)?;
        let (source, newest) = self.newest(evidence)?;
        match source {
            Some(node @ Source::Node(_)) => Err(Stale::Unconfirmed(node.clone())),
            _ => Ok(newest),
        }
    }

    /// Refuses a vault that lacks any seed that was seen.
    pub fn check_seeds(&self, evidence: &[Evidence]) -> Result<(), Stale> {
        let fuller = evidence.iter().find(|seen| seen.seeds.iter().any(|seed| !self.seeds.contains(seed)));
        fuller.map_or(Ok(()), |seen| Err(Stale::Seed(seen.source.clone())))
    }

    /// The authorities with which the bank is most likely to be reached. They may come from a [`Source::Node`].
    pub fn likely_authorities(&self, evidence: &[Evidence]) -> Result<Authorities, Stale> {
        Ok(self.newest(evidence)?.1)
    }

    /// The newest authorities, and their source unless that is the vault.
    fn newest<'a>(&self, evidence: &'a [Evidence]) -> Result<(Option<&'a Source>, Authorities), Stale> {
        // Two copies of a vault can each make a different next authority, and then the log says which one counts.
        let rank = |seen: &&Evidence| {
            (seen.authorities.version, seen.source == Source::Log, !matches!(seen.source, Source::Node(_)))
        };
        let newest = evidence.iter().filter(|seen| seen.authorities.is_numbered()).max_by_key(rank);
        let overrules = |seen: &&Evidence| match seen.source {
            Source::Log => !self.authorities.is_newer_than(&seen.authorities),
            _ => seen.authorities.is_newer_than(&self.authorities),
        };
        match newest.filter(overrules) {
            Some(seen) if self.has_keys(&seen.authorities.trusted) => {
                Ok((Some(&seen.source), seen.authorities.clone()))
            }
            Some(seen) => Err(Stale::Authority(seen.source.clone())),
            None if self.authorities.is_numbered() => Ok((None, self.authorities.clone())),
            None => Ok((None, self.newest_unnumbered(evidence)?)),
        }
    }

    /// Files of format version 1 count no steps. But a rotation only goes forward, so a vault that is in the middle of
    /// one can tell whether others have gone further.
    fn newest_unnumbered(&self, evidence: &[Evidence]) -> Result<Authorities, Stale> {
        let mut newest = self.authorities.clone();
        for Evidence { source, authorities: Authorities { trusted, .. }, .. } in evidence {
            let Some(issuer) = trusted.first() else { continue };
            if !self.has_keys(&[*issuer]) {
                return Err(Stale::Unordered(source.clone()));
            }
            while let Some(next) = newest.advance().filter(|next| next.trusted[0] == *issuer) {
                if newest.step() == 2 && trusted.contains(&newest.trusted[1]) {
                    break;
                }
                newest = next;
            }
        }
        Ok(newest)
    }

    fn has_keys(&self, authorities: &[Fingerprint]) -> bool {
        authorities.iter().all(|authority| self.authority_keys.contains(authority))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use tallow_cashu::Hex;

    const A: Fingerprint = Hex([1; 16]);
    const B: Fingerprint = Hex([2; 16]);
    const C: Fingerprint = Hex([3; 16]);

    fn at(version: u64, trusted: &[Fingerprint]) -> Authorities {
        Authorities { version, trusted: trusted.into() }
    }

    fn vault(authorities: Authorities) -> Holdings {
        Holdings { seeds: vec![A], authority_keys: authorities.trusted.clone(), authorities }
    }

    fn seen(source: &Source, authorities: Authorities) -> Evidence {
        Evidence { source: source.clone(), seeds: vec![A], authorities }
    }

    #[test]
    fn a_vault_catches_up_only_if_it_has_the_keys() {
        let (log, node) = (&Source::Log, &Source::Node("n".into()));
        assert_eq!(vault(at(4, &[A, B])).check(&[seen(log, at(6, &[B]))]), Ok(at(6, &[B])));
        assert_eq!(vault(at(3, &[A])).check(&[seen(log, at(6, &[B]))]), Err(Stale::Authority(Source::Log)));
        assert_eq!(vault(at(4, &[A, C])).check(&[seen(log, at(4, &[A, B]))]), Err(Stale::Authority(Source::Log)));
        assert_eq!(vault(at(6, &[B])).check(&[seen(log, at(3, &[A])), seen(node, at(0, &[C]))]), Ok(at(6, &[B])));
        assert_eq!(vault(at(5, &[B, A])).check(&[seen(node, at(9, &[A]))]), Err(Stale::Unconfirmed(node.clone())));
        let fuller = Evidence { seeds: vec![A, B], ..seen(node, at(3, &[A])) };
        assert_eq!(vault(at(3, &[A])).check(&[fuller]), Err(Stale::Seed(node.clone())));
    }

    #[test]
    fn a_version_1_vault_follows_its_own_rotation_forward_and_no_other() {
        let file = &Source::File("f".into());
        let check = |own, trusted: &[Fingerprint]| vault(own).check(&[seen(file, at(0, trusted))]);
        for (trusted, expected) in
            [(&[A][..], at(1, &[A, B])), (&[B, A], at(2, &[B, A])), (&[B], at(0, &[B])), (&[B, C], at(0, &[B]))]
        {
            assert_eq!(check(at(1, &[A, B]), trusted), Ok(expected));
        }
        assert_eq!(check(at(2, &[B, A]), &[A, B]), Ok(at(2, &[B, A])));
        assert_eq!(check(at(0, &[A]), &[B, A]), Err(Stale::Unordered(file.clone())));
    }
}
