//! The `tallow` command on real processes, as an operator uses it.
#![expect(clippy::unwrap_used, reason = "the tests' helpers")]

mod archive;
mod archive_s3;
mod bank;
mod changes;
mod clocks;
mod creation;
mod data_folders;
mod dev;
mod expired_coins;
mod front;
mod gateway_memory;
mod health;
mod interrupted_changes;
mod issue_orders;
mod keys;
mod large_locks;
mod logging;
mod lone_zone;
mod losses;
mod machines;
mod many_keysets;
mod monitoring;
mod names;
mod narrow_links;
mod newer_nodes;
#[path = "../payments/nutshell.rs"]
mod nutshell;
mod old_data;
mod old_folders;
mod old_vaults;
mod page;
mod proxies;
mod public;
mod recover;
mod restarts;
mod rig;
mod rollbacks;
mod rotations;
mod status;
mod store_backups;
mod taken_ports;
mod treasury;
mod treasury_commands;
mod treasury_losses;
mod treasury_payouts;
