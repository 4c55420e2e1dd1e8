//! Scripted cases: real stores and operator procedures, on simulated disks, against a log that the test controls.
//!
//! Payments and random look-ups run throughout, and the rig checks every answer against the log.

mod bad_sectors;
mod bases;
mod copying;
mod following;
mod foreign_files;
mod log;
mod overload;
mod pooling;
mod procedures;
mod reading;
mod remnants;
mod repair;
mod restoring;
mod returning;
mod rig;
mod summaries;
mod thrift;
