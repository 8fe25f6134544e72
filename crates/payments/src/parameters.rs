//! The transport's parameters, by mechanism. No rule of safety rests on any of them.

/// `witness/drafts.rs`
pub mod drafts {
    use harrow_base::Duration;

    /// A seat passes the very same draft on once in this long. It is shorter than any asker's retry.
    pub const DUPLICATE_WINDOW: Duration = Duration::from_secs(20);
    /// Drafts. More than a seat has the airtime to pass on in that window.
    pub const REMEMBERED_MAX: usize = 64;
}
