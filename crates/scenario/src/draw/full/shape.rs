//! The lie of a valley. Every valley is laid out straight, and then bent into its shape.

use std::f64::consts::{FRAC_PI_2, FRAC_PI_4};

pub type Point = (f64, f64);

/// How far apart a basin's rows are.
const ROW_KM: f64 = 5.0;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Shape {
    /// Long and thin, with the market in the middle.
    Line,
    /// The same, with the market near one end.
    Mouth,
    /// Folded into three rows, side by side.
    Basin,
    /// A trunk with the market in it, and two arms whose traffic must share that trunk.
    Forked,
    /// A short main valley, and three narrow dales at right angles to it.
    Dales,
}

/// A stretch of the straight valley that is laid down elsewhere. Lengths are shares of the whole valley's.
struct Branch {
    /// Where the stretch begins. It lasts until the next branch does.
    from: f64,
    /// Where it leaves the main valley.
    root: f64,
    heading_rad: f64,
    /// Against the main valley's.
    width: f64,
}

const ARMS: [Branch; 2] = [
    Branch { from: 0.4, root: 0.4, heading_rad: FRAC_PI_4, width: 0.7 },
    Branch { from: 0.7, root: 0.4, heading_rad: -FRAC_PI_4, width: 0.7 },
];
const DALES: [Branch; 3] = [
    Branch { from: 0.52, root: 0.08, heading_rad: FRAC_PI_2, width: 0.4 },
    Branch { from: 0.68, root: 0.33, heading_rad: -FRAC_PI_2, width: 0.4 },
    Branch { from: 0.84, root: 0.46, heading_rad: FRAC_PI_2, width: 0.4 },
];
/// A branch begins this far from the middle of the main valley.
const BRANCH_GAP_KM: f64 = 1.5;

impl Shape {
    pub const ALL: [(&str, Self); 5] = [
        ("line", Self::Line),
        ("mouth", Self::Mouth),
        ("basin", Self::Basin),
        ("forked", Self::Forked),
        ("dales", Self::Dales),
    ];

    /// How far along the valley each market town stands, from 0 to 1.
    pub(super) fn towns(self, count: usize) -> Vec<f64> {
        match self {
            _ if count > 1 => (0..count).map(|town| (town as f64 + 0.5) / count as f64).collect(),
            Self::Line | Self::Basin => vec![0.46],
            Self::Mouth => vec![0.15],
            Self::Forked | Self::Dales => vec![0.25],
        }
    }

    /// Where a point of the straight valley comes to lie.
    pub(super) fn bend(self, point: Point, length_km: f64) -> Point {
        match self {
            Self::Line | Self::Mouth => point,
            Self::Basin => fold(point, length_km),
            Self::Forked => branch(&ARMS, point, length_km),
            Self::Dales => branch(&DALES, point, length_km),
        }
    }
}

fn fold((x_km, y_km): Point, length_km: f64) -> Point {
    let row_km = length_km / 3.0;
    let row = (x_km / row_km).floor().clamp(0.0, 2.0);
    let along_km = x_km - row * row_km;
    (if row == 1.0 { row_km - along_km } else { along_km }, y_km + ROW_KM * row)
}

fn branch(branches: &[Branch], (x_km, y_km): Point, length_km: f64) -> Point {
    let Some(branch) = branches.iter().rfind(|branch| branch.from * length_km <= x_km) else {
        return (x_km, y_km);
    };
    let (along_km, across_km) = (BRANCH_GAP_KM + x_km - branch.from * length_km, y_km * branch.width);
    let (sin, cos) = branch.heading_rad.sin_cos();
    (branch.root * length_km + along_km * cos - across_km * sin, along_km * sin + across_km * cos)
}
