//! Tests that need a back end's arithmetic on its own, or a faulty one.

mod agreement;
mod faults;
mod signatures;
