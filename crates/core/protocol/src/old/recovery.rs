//! Recoveries that an earlier release logged. They are passed on byte for byte, because the log's hashes cover them.

use super::{v4, v5, v6};
use crate::LoggedRecovery;
use std::io;

/// Reads the recovery that follows this tag of a payload.
pub(crate) fn read(tag: u8, reader: &mut impl io::Read) -> io::Result<LoggedRecovery> {
    let mut reader = Recording { reader, bytes: vec![tag] };
    let recovery = match tag {
        4 => v4::recovery(&mut reader),
        5 => v5::recovery(&mut reader),
        _ => v6::recovery(&mut reader),
    }?;
    Ok(LoggedRecovery { recovery, original: Some(reader.bytes) })
}

/// Keeps a copy of what is read.
struct Recording<R> {
    reader: R,
    bytes: Vec<u8>,
}

impl<R: io::Read> io::Read for Recording<R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let count = self.reader.read(buffer)?;
        self.bytes.extend_from_slice(&buffer[..count]);
        Ok(count)
    }
}
