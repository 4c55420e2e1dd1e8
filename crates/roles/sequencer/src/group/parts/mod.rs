//! The state of a [`Group`](super::Group), with a type for each job. None of them knows of the group.

pub(super) mod clock;
pub(super) mod contacts;
pub(super) mod election;
pub(super) mod generations;
pub(super) mod hold;
pub(super) mod local_follower;
pub(super) mod missing;
pub(super) mod output;
pub(super) mod pings;
pub(super) mod rejoin;
pub(super) mod rejoining;
pub(super) mod replication;
pub(super) mod rivals;
pub(super) mod roll;
pub(super) mod sessions;
pub(super) mod silence;
pub(super) mod syncs;
pub(super) mod tenure;
