//! The socket in a merchant's folder, by which commands reach a server that has the folder open. Only the folder's owner
//! can connect. A connection carries one command and its result, each as JSON.

use crate::command::Command;
use crate::merchant::Merchant;
use anyhow::{Context, Result, anyhow, ensure};
use serde_json::Value;
use std::io::ErrorKind;
use std::path::Path;
use std::time::{Duration, Instant};
use tallow_disk::OsDisk;
use tallow_wallet::{Failure, StorageKey};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{UnixListener, UnixStream};

/// It is named from inside the folder, since a socket's whole path may have only about a hundred bytes.
const SOCKET: &str = "control.sock";
/// How long to wait for another command to finish with the folder.
const TURN_PATIENCE: Duration = Duration::from_secs(60);
const COMMAND_PATIENCE: Duration = Duration::from_secs(10);

pub enum Access {
    /// This process has the folder.
    Own(Merchant),
    /// A server has it.
    Served(UnixStream),
}

/// Waits until the folder is free or served, and makes it the working folder. `path` is absolute.
///
/// A server has the storage key, so a command then needs none. One that is given must still be the folder's.
pub async fn enter(path: &Path, key: Option<&StorageKey>) -> Result<Access> {
    let began = Instant::now();
    loop {
        let disk = match OsDisk::new(path) {
            Err(error) if error.kind() == ErrorKind::ResourceBusy => None,
            disk => Some(disk?),
        };
        std::env::set_current_dir(path)?;
        if let Some(disk) = disk {
            return Merchant::open(path, disk, key).map(Access::Own);
        }
        if let Ok(stream) = UnixStream::connect(SOCKET).await {
            let Some(key) = key else { return Ok(Access::Served(stream)) };
            Access::Served(stream).carry_out(Command::check_storage_key(key)).await?;
            return Ok(Access::Served(
                UnixStream::connect(SOCKET).await.context("nothing was done, since the server has gone")?,
            ));
        }
        ensure!(began.elapsed() < TURN_PATIENCE, "nothing was done, since {} is in use", path.display());
        tokio::time::sleep(Duration::from_millis(20)).await;
    }
}

impl Access {
    pub async fn carry_out(self, command: Command) -> Result<Value> {
        match self {
            Self::Own(merchant) => {
                let result = command.carry_out(&merchant).await;
                merchant.close().await;
                result
            }
            Self::Served(mut stream) => {
                write(&mut stream, &command).await?;
                let silence = || Failure::Unknown("the server gave no answer, and may or may not have done it".into());
                let result: Result<Value, String> = read(&mut stream).await.with_context(silence)?;
                // An error comes as text, and one whose outcome is not known must keep its exit status.
                result.map_err(|error| match error.strip_prefix(&Failure::Unknown(String::new()).to_string()) {
                    Some(doubt) => Failure::Unknown(doubt.into()).into(),
                    None => anyhow!(error),
                })
            }
        }
    }
}

pub fn listen() -> Result<UnixListener> {
    // A server that was killed has left its socket.
    unlisten();
    UnixListener::bind(SOCKET).with_context(|| format!("cannot create {SOCKET}"))
}

pub fn unlisten() {
    _ = std::fs::remove_file(SOCKET);
}

/// Carries out commands, one at a time.
pub async fn serve(listener: UnixListener, merchant: &Merchant) {
    let answer = async |mut stream: UnixStream| {
        let command: Command = tokio::time::timeout(COMMAND_PATIENCE, read(&mut stream)).await??;
        write(&mut stream, &command.carry_out(merchant).await.map_err(|error| format!("{error:#}"))).await
    };
    loop {
        match listener.accept().await {
            // A command that goes away has nobody left to tell.
            Ok((stream, _)) => _ = answer(stream).await,
            Err(error) => crate::listen::rest_after(&error).await,
        }
    }
}

async fn write(stream: &mut UnixStream, value: &impl serde::Serialize) -> Result<()> {
    stream.write_all(&serde_json::to_vec(value)?).await?;
    Ok(stream.shutdown().await?)
}

async fn read<T: serde::de::DeserializeOwned>(stream: &mut UnixStream) -> Result<T> {
    let mut bytes = Vec::new();
    stream.read_to_end(&mut bytes).await?;
    Ok(serde_json::from_slice(&bytes)?)
}
