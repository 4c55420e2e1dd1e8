//! The gateway against scripted signers, on a clock that the test owns.

mod admission;
mod api;
mod backlogs;
mod batches;
mod borrowed_keysets;
mod failover;
mod final_answers;
mod honest_suspects;
mod in_doubt;
mod large_locks;
mod long_fields;
mod outages;
mod parsing;
mod regulars;
mod restores;
mod rig;
mod slow_commits;
mod slow_gateway;
mod slow_link;
mod storm;
mod subscriptions;
mod suspects;
