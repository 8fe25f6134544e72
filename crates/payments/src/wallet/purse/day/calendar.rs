//! When the valley's dates begin. The radio's time only counts from the founding, and knows nothing of summer time.

use alloc::sync::Arc;

use harrow_base::{Duration, Time};

use crate::papers::DAY;

/// Any two time zones are a whole number of these apart. The founding was at a midnight, so every other is at a multiple.
pub(super) const ZONE_STEP_S: u64 = 900;

/// The default has a midnight every 24 hours from the founding.
#[derive(Clone, Default)]
pub struct Calendar(Option<Arc<dyn Fn(Time) -> Time + Send + Sync>>);

impl Calendar {
    /// `midnight_before` gives the start of the civil date that a date by radio falls on.
    pub fn new(midnight_before: impl Fn(Time) -> Time + Send + Sync + 'static) -> Self {
        Self(Some(Arc::new(midnight_before)))
    }

    pub fn midnight_before(&self, date: Time) -> Time {
        self.0.as_ref().map_or_else(|| midnight_before(date), |civil| civil(date))
    }

    /// The start of the date of a day with this name. It may have begun at another calendar's midnight, and so takes the nearest.
    pub(super) fn date_of_day(&self, began_on: Time) -> Time {
        self.midnight_before(if is_by_hand(began_on) { began_on } else { began_on + DAY / 2 })
    }
}

/// By the default [`Calendar`].
pub fn midnight_before(date: Time) -> Time {
    date - Duration::from_micros(date.as_micros() % DAY.as_micros() as u64)
}

/// Whether a day with this name was begun by hand. Any other began at a midnight, but for what makes its name unique.
pub(super) fn is_by_hand(began_on: Time) -> bool {
    !began_on.as_secs().is_multiple_of(ZONE_STEP_S)
}

/// For a day that is begun by hand at this date.
pub(super) fn name_by_hand(date: Time) -> Time {
    if is_by_hand(date) { date } else { date + Duration::from_secs(1) }
}
