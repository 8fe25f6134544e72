//! Real nodes with no radio, started on the folders that releases of Harrow left in `formats/`.

mod added_backups;
mod audits;
mod browser;
mod charters;
mod dates;
mod doors;
mod exchanges;
mod forged_backups;
mod late_arrivals;
mod old_backups;
mod openings;
mod recovery;
mod relays;
mod releases;
mod repairs;
mod repeats;
mod routes;
mod shelves;
mod statements;
mod support;
mod terms;
mod texts;
mod till;
mod tls;
mod upgrades;
mod withheld;
