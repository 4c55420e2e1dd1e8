//! The engine on a simulated disk, against a model.
#![cfg(test)]

mod ages;
mod copying;
mod damage;
mod dense;
mod kin;
mod locating;
mod model;
mod pooling;
mod random;
mod released;
mod rig;
mod scrubbing;
mod sizes;
