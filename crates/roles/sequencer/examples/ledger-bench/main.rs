//! Measures the ledger alone: real sequencers on real disks and TLS, with stand-ins for signers and stores.
//!
//! `local` runs everything on this machine. Across machines, copy one `keygen` file to each, and run a `sequencer`
//! in each zone, any number of `store`s and some `signer`s, all with the same `--key`, `--sequencers` and `--stores`.

#![allow(clippy::disallowed_methods, clippy::disallowed_types, reason = "it runs on the real machine")]

mod bank;
mod local;
mod signer;
mod store;

use anyhow::{Context as _, Result, ensure};
use bank::Bank;
use clap::Parser;
use std::net::{Ipv4Addr, SocketAddr, ToSocketAddrs};
use std::path::PathBuf;
use std::sync::Arc;
use tallow_disk::{OsDisk, SimDisk};
use tallow_protocol::{Context, Halt, Machine, NodeId, Role};
use tallow_runtime::{Authority, Driver, block_on, listen, new_context};
use tallow_sequencer::{Config, Sequencer};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

#[derive(Parser)]
enum Command {
    /// Runs a whole measurement on loopback.
    Local(local::Local),
    /// Prints the key that every process of one measurement shares.
    Keygen,
    /// Creates and runs the sequencer of one zone, until it is killed.
    Sequencer {
        #[command(flatten)]
        bank: Bank,
        /// 0, 1 or 2.
        #[arg(long)]
        zone: usize,
        /// An empty folder for its log.
        #[arg(long)]
        dir: PathBuf,
    },
    /// Follows one store's share of the log and counts its records, until it is killed.
    Store {
        #[command(flatten)]
        bank: Bank,
        /// Its zone is this number modulo three.
        #[arg(long)]
        index: usize,
    },
    /// Sends claims at a fixed rate, checks each verdict, and prints one line of results.
    Signer {
        #[command(flatten)]
        bank: Bank,
        /// Different for each signer, and below 256.
        #[arg(long)]
        index: u8,
        #[command(flatten)]
        load: signer::Load,
    },
}

fn main() -> Result<()> {
    match Command::parse() {
        Command::Local(local) => local.run(),
        Command::Keygen => {
            print!("{}", *Authority::generate()?.export()?.key);
            Ok(())
        }
        Command::Sequencer { bank, zone, dir } => {
            let (genesis, id) = (bank.genesis(), bank.id(Role::Sequencer, zone)?);
            let (disk, mut cx) = (Arc::new(OsDisk::new(dir)?), new_context());
            tallow_sequencer::create(&*disk, id, &genesis)?;
            let sequencer = Sequencer::open(Config::new(id, genesis), disk, SimDisk::new(0).mount(), &mut cx)?;
            let address = bank.sequencers[zone].to_socket_addrs()?.next().context("no such address")?;
            let any = SocketAddr::from((Ipv4Addr::UNSPECIFIED, address.port()));
            let listener = listen(if address.ip().is_loopback() { address } else { any })?;
            finish(Driver::new(sequencer, cx, bank.settings(Role::Sequencer, id)?).listening(listener))
        }
        Command::Store { bank, index } => {
            let id = bank.id(Role::Store, index)?;
            dial(store::Store::new(id, &bank.genesis()), new_context(), &bank, Role::Store, id)
        }
        Command::Signer { bank, index, load } => {
            let (id, mut cx) = (bank.id(Role::Signer, index.into())?, new_context());
            dial(signer::Signer::new(load, &bank.genesis(), &mut cx), cx, &bank, Role::Signer, id)
        }
    }
}

fn dial<M: Machine + 'static>(machine: M, cx: Context<M::Job>, bank: &Bank, role: Role, id: NodeId) -> Result<()> {
    finish(Driver::new(machine, cx, bank.settings(role, id)?))
}

fn finish<M: Machine + 'static>(driver: Driver<M>) -> Result<()> {
    let halt = block_on(driver.run())?;
    ensure!(halt == Halt::Finished, "{halt:?}");
    Ok(())
}
