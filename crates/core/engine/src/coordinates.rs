//! The two forms of a point, with one point in each lane.

/// x is carried. y is carried too, except in an entry fresh from a table.
#[derive(Clone, Copy)]
pub struct Affine<F> {
    pub x: F,
    pub y: F,
}

/// The point (x/z², y/z³), with all three carried. z is zero after an exceptional case, and stays so.
#[derive(Clone, Copy)]
pub struct Jacobian<F> {
    pub x: F,
    pub y: F,
    pub z: F,
}
