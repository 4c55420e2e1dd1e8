//! Scripted cases for each rule, on real sequencers with a simulated network, clock and disks.

#![allow(clippy::unwrap_used)]

mod adoption;
mod archive;
mod archive_filling;
mod archive_moves;
mod archive_relief;
mod at_risk;
mod at_risk_overlap;
mod bad_sectors;
mod catch_up;
mod claims;
mod clocks;
mod demotion;
mod failover;
mod feed;
mod full_disks;
mod gathering;
mod holds;
mod hung_disks;
mod last_commits;
mod late_hellos;
mod links;
mod local_followers;
mod membership;
mod old_age;
mod old_disks;
mod overdrafts;
mod random;
mod rejoin;
mod rig;
mod rivals;
mod spares;
mod starved;
mod stoppages;
mod switches;
mod treasury_marks;
