//! JSON files that say which version of their format they are in.

use serde::{Deserialize, Serialize};

#[derive(Serialize, Deserialize)]
struct Versioned<T> {
    version: u32,
    content: T,
}

pub fn encode(version: u32, content: &impl Serialize) -> String {
    serde_json::to_string(&Versioned { version, content }).expect("every map's keys are strings or numbers")
}

/// Returns the version and the content of the file called `name`.
#[cfg(feature = "native")]
pub fn decode<T: serde::de::DeserializeOwned>(name: &str, bytes: &[u8], newest: u32) -> anyhow::Result<(u32, T)> {
    let is_known = |version| (1..=newest).contains(&version);
    let version = match serde_json::from_slice::<Versioned<T>>(bytes) {
        Ok(Versioned { version, content }) if is_known(version) => return Ok((version, content)),
        Ok(Versioned { version, .. }) => version,
        Err(error) => match serde_json::from_slice::<Versioned<Option<serde::de::IgnoredAny>>>(bytes) {
            Ok(Versioned { version, .. }) if !is_known(version) => version,
            // The parser's own message can quote a secret.
            _ => {
                let (line, column) = (error.line(), error.column());
                anyhow::bail!(
                    "{name} cannot be read: it is damaged or of another kind, at line {line}, column {column}"
                )
            }
        },
    };
    anyhow::bail!("{name} cannot be read: its version is {version}, and only 1 to {newest} are known")
}
