//! The first bytes that each side sends after TLS: `tallow`, the version of its encoding, and a body.

use super::LinkError;
use tallow_protocol::Switch;
use tallow_protocol::message::VERSION;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};

const MAGIC: [u8; 6] = *b"tallow";
/// The refusal, the tag of an option, and a [`Switch`].
const REFUSAL_WITH_SWITCH_BYTES: usize = 1 + 1 + 38;

/// The version stands once in the program's file, behind this label. The test of upgrades changes it in a copy, and so has
/// a second release without a second build.
static LABELLED_VERSION: [u8; 22] = {
    let mut labelled = *b"tallow-wire-version=..";
    [labelled[20], labelled[21]] = VERSION.to_le_bytes();
    labelled
};

/// The version of the encoding that this program speaks.
pub fn wire_version() -> u16 {
    let [.., low, high] = *std::hint::black_box(&LABELLED_VERSION);
    u16::from_le_bytes([low, high])
}

/// A peer speaks another version of the encoding, which this holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "the peer runs {} release, which speaks wire version {} instead of {}; upgrade {} as the changelog says",
    if *.0 < wire_version() { "an older" } else { "a newer" },
    .0,
    wire_version(),
    if *.0 < wire_version() { "it" } else { "this one" }
)]
pub struct VersionConflict(u16);

impl VersionConflict {
    /// The peer's version, if it is the newer one.
    pub fn newer(self) -> Option<u16> {
        (self.0 > wire_version()).then_some(self.0)
    }
}

pub(super) async fn send(stream: &mut (impl AsyncWrite + Unpin), body: &[u8]) -> Result<(), LinkError> {
    stream.write_all(&[&MAGIC[..], &wire_version().to_le_bytes(), body].concat()).await?;
    Ok(stream.flush().await?)
}

/// Reads a greeting up to its body.
pub(super) async fn receive(stream: &mut (impl AsyncRead + Unpin)) -> Result<(), LinkError> {
    let mut magic = [0; MAGIC.len()];
    stream.read_exact(&mut magic).await?;
    if magic != MAGIC {
        return Err(LinkError::Stranger);
    }
    match stream.read_u16_le().await? {
        theirs if theirs == wire_version() => Ok(()),
        theirs => Err(VersionConflict(theirs).into()),
    }
}

/// Reads the whole greeting of a peer that was dialled.
pub(super) async fn receive_answer(stream: &mut (impl AsyncRead + Unpin)) -> Result<(), LinkError> {
    match receive(stream).await {
        Ok(()) if stream.read_u8().await? == 1 => Ok(()),
        Ok(()) => Err(LinkError::Refused),
        Err(LinkError::Version(conflict)) => {
            // A peer that knows of no switch hangs up before this is full.
            let mut body = [0; REFUSAL_WITH_SWITCH_BYTES];
            let body =
                stream.read_exact(&mut body).await.and_then(|_| borsh::from_slice::<(bool, Option<Switch>)>(&body));
            let switch = body.ok().and_then(|(_, switch)| switch).filter(|it| it.release.wire > wire_version());
            Err(switch.map_or(conflict.into(), |switch| LinkError::Switched(conflict, switch)))
        }
        Err(error) => Err(error),
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::block_on;

    fn hear(bytes: &'static [u8]) -> Result<(), String> {
        block_on(async move { receive(&mut &bytes[..]).await }).unwrap().map_err(|error| error.to_string())
    }

    #[test]
    fn only_this_version_is_accepted_and_a_conflict_says_which_side_to_upgrade() {
        let ours = block_on(async {
            let mut bytes = Vec::new();
            send(&mut bytes, &[1]).await.map(|()| bytes)
        });
        assert_eq!(hear(ours.unwrap().unwrap().leak()), Ok(()));
        // The greetings of releases 0.1.0 and 0.2.0.
        for (bytes, version) in [(&b"tallow\x01\x00\x02\x04\x00\x00\x00"[..], 1), (b"tallow\x02\x00\x02\x00\x00", 2)] {
            let error = hear(bytes).unwrap_err();
            assert!(error.contains(&format!("older release, which speaks wire version {version} ")), "{error}");
            assert!(error.contains("upgrade it"), "{error}");
        }
        assert!(hear(b"tallow\xff\x00").unwrap_err().contains("upgrade this one"));
        assert!(hear(b"GET / HTTP/1.1").unwrap_err().contains("not a Tallow node"));
    }
}
