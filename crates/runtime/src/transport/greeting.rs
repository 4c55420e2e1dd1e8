//! The first bytes that each side sends after TLS, from which both work out the version of the encoding.
//!
//! A greeting is `tallow`, the newest version that its sender speaks, the oldest, and a body. This layout never changes.

use super::LinkError;
use std::ops::RangeInclusive;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};

const MAGIC: [u8; 6] = *b"tallow";

/// Why two nodes have no version in common.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum VersionConflict {
    /// The peer must be upgraded.
    #[error(
        "the peer runs an older release, which speaks wire version {theirs} where this one needs {ours}; \
         upgrade it as the changelog says"
    )]
    PeerTooOld {
        /// The newest that the peer speaks.
        theirs: u16,
        /// The oldest that we do.
        ours: u16,
    },
    /// We must be upgraded.
    #[error(
        "the peer runs a newer release, which needs wire version {theirs} where this one speaks {ours}; \
         upgrade this one as the changelog says"
    )]
    PeerTooNew {
        /// The oldest that the peer speaks.
        theirs: u16,
        /// The newest that we do.
        ours: u16,
    },
}

pub(super) async fn send(
    stream: &mut (impl AsyncWrite + Unpin),
    ours: RangeInclusive<u16>,
    body: &[u8],
) -> Result<(), LinkError> {
    stream.write_all(&[&MAGIC[..], &ours.end().to_le_bytes(), &ours.start().to_le_bytes(), body].concat()).await?;
    Ok(stream.flush().await?)
}

/// Reads a greeting up to its body, and returns the newest version that both sides speak.
pub(super) async fn receive(
    stream: &mut (impl AsyncRead + Unpin),
    ours: RangeInclusive<u16>,
) -> Result<u16, LinkError> {
    let mut magic = [0; MAGIC.len()];
    stream.read_exact(&mut magic).await?;
    if magic != MAGIC {
        return Err(LinkError::Stranger);
    }
    // This is judged before reading on, because version 1 sends no second number.
    let newest = stream.read_u16_le().await?;
    if newest < *ours.start() {
        return Err(VersionConflict::PeerTooOld { theirs: newest, ours: *ours.start() }.into());
    }
    let (oldest, common) = (stream.read_u16_le().await?, newest.min(*ours.end()));
    if oldest > common {
        return Err(VersionConflict::PeerTooNew { theirs: oldest, ours: *ours.end() }.into());
    }
    Ok(common)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::block_on;

    fn hear(bytes: Vec<u8>, ours: RangeInclusive<u16>) -> Result<u16, LinkError> {
        block_on(async move { receive(&mut &bytes[..], ours).await }).unwrap()
    }

    fn greeting(versions: RangeInclusive<u16>) -> Vec<u8> {
        let mut bytes = Vec::new();
        block_on(async move { send(&mut bytes, versions, &[1]).await.map(|()| bytes) }).unwrap().unwrap()
    }

    #[test]
    fn both_sides_choose_the_newest_version_in_common_or_both_refuse() {
        let ranges: Vec<_> = (2..6).flat_map(|oldest| (oldest..6).map(move |newest| oldest..=newest)).collect();
        for ours in &ranges {
            for theirs in &ranges {
                let common = ours.clone().rfind(|version| theirs.contains(version));
                match hear(greeting(theirs.clone()), ours.clone()) {
                    Ok(version) => assert_eq!(Some(version), common),
                    Err(LinkError::Version(conflict)) => {
                        assert_eq!(common, None);
                        assert_eq!(matches!(conflict, VersionConflict::PeerTooOld { .. }), theirs.end() < ours.start());
                    }
                    Err(error) => panic!("{error}"),
                }
            }
        }
    }

    #[test]
    fn a_peer_of_version_1_and_this_release_each_learn_the_others_version() {
        // These are its greetings as a dialler and as an answerer that refuses.
        for bytes in [&b"tallow\x01\x00\x02\x04\x00\x00\x00"[..], b"tallow\x01\x00\x00"] {
            let conflict = VersionConflict::PeerTooOld { theirs: 1, ours: 2 };
            assert!(matches!(hear(bytes.into(), 2..=2), Err(LinkError::Version(found)) if found == conflict));
        }
        assert_eq!(greeting(2..=3), b"tallow\x03\x00\x02\x00\x01");
    }
}
