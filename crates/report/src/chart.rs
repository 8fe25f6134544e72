//! Line charts, as SVG.

use maud::{Markup, html};

pub const BLUE: &str = "#0072b2";
pub const ORANGE: &str = "#d55e00";
pub const GREY: &str = "#9aa39b";
pub const WIDTH: f64 = 960.0;
pub const LEFT: f64 = 56.0;
const MARGIN: f64 = 24.0;

pub struct Axis {
    /// Rising. The first and the last are the axis's ends.
    ticks: Vec<(f64, String)>,
    is_logarithmic: bool,
}

impl Axis {
    /// From 0 to a round number.
    pub fn counting(most: f64) -> Self {
        let magnitude = 10f64.powf((most / 5.0).max(1.0).log10().floor());
        let step = [1.0, 2.0, 5.0].map(|digit| digit * magnitude).into_iter().find(|step| most <= 5.0 * step);
        let step = step.unwrap_or(10.0 * magnitude);
        let ticks = (0..=(most / step).ceil().max(1.0) as u32).map(|n| f64::from(n) * step);
        Self { ticks: ticks.map(|tick| (tick, tick.to_string())).collect(), is_logarithmic: false }
    }

    /// Times of day, in hours.
    pub fn hours(first: f64, last: f64) -> Self {
        let (first, last) = (first.floor() as u32, last.floor() as u32 + 1);
        let step = (last - first).div_ceil(12);
        let ticks = (first..last + step).step_by(step as usize);
        Self {
            ticks: ticks.map(|hour| (hour.into(), format!("{:02}:00", hour % 24))).collect(),
            is_logarithmic: false,
        }
    }

    /// Waits in seconds. What never arrived is drawn at the top.
    pub fn waits(longest: f64) -> Self {
        let marks = [
            (1.0, "1 s"),
            (10.0, "10 s"),
            (60.0, "1 min"),
            (600.0, "10 min"),
            (3600.0, "1 h"),
            (36_000.0, "10 h +"),
        ];
        let count =
            marks.iter().position(|&(mark, _)| mark >= longest).map_or(marks.len(), |last| last.max(1) + 1);
        Self {
            ticks: marks[..count].iter().map(|&(mark, name)| (mark, name.into())).collect(),
            is_logarithmic: true,
        }
    }

    /// From 0 at its start to 1 at its end.
    fn share(&self, value: f64) -> f64 {
        let scaled = |value: f64| if self.is_logarithmic { value.ln() } else { value };
        let (first, last) = (scaled(self.ticks[0].0), scaled(self.ticks[self.ticks.len() - 1].0));
        ((scaled(value) - first) / (last - first)).clamp(0.0, 1.0)
    }
}

pub struct Series {
    pub name: &'static str,
    pub colour: &'static str,
    pub points: Vec<(f64, f64)>,
}

pub struct Chart<'a> {
    pub title: &'a str,
    pub x: Axis,
    pub y: Axis,
    pub height: f64,
    pub series: Vec<Series>,
}

impl Chart<'_> {
    pub fn draw(&self) -> Markup {
        let x = |value| (LEFT + self.x.share(value) * (WIDTH - LEFT - MARGIN)).round();
        let y = |value| (self.height - MARGIN - self.y.share(value) * (self.height - MARGIN - 8.0)).round();
        let line = |points: &[(f64, f64)]| -> String {
            points.iter().map(|&(across, up)| format!("{},{} ", x(across), y(up))).collect()
        };
        html! {
            figure {
                figcaption { (self.title) }
                p.legend { @for series in &self.series { (crate::swatch(series.colour, series.name)) } }
                svg viewBox={ "0 0 " (WIDTH) " " (self.height) } role="img" aria-label=(self.title) {
                    @for (tick, name) in &self.y.ticks {
                        line.grid x1=(LEFT) x2=(WIDTH - MARGIN) y1=(y(*tick)) y2=(y(*tick)) {}
                        text x=(LEFT - 8.0) y=(y(*tick) + 4.0) text-anchor="end" { (name) }
                    }
                    @for (tick, name) in &self.x.ticks {
                        text x=(x(*tick)) y=(self.height - 6.0) text-anchor="middle" { (name) }
                    }
                    @for Series { colour, points, .. } in &self.series {
                        polyline points=(line(points)) fill="none" stroke=(colour) stroke-width="1.8" stroke-linejoin="round" {}
                        @for &(across, up) in points { circle cx=(x(across)) cy=(y(up)) r="2" fill=(colour) {} }
                    }
                }
            }
        }
    }
}
