//! A router cannot list its routes, so they are read from its source.

use std::fs;
use std::path::Path;

pub fn routes_under(place: &Path) -> Vec<String> {
    if place.is_dir() {
        return fs::read_dir(place).unwrap().flat_map(|it| routes_under(&it.unwrap().path())).collect();
    }
    let source = fs::read_to_string(place)
        .unwrap()
        .replace(".api_route(", ".route(")
        .replace("PAIR_PATH", "\"/v1/pair\"");
    assert!(!source.contains(".nest") && !source.contains(".route_service("), "{place:?} hides routes");
    let path = |rest: &str| Some(rest.trim_start().strip_prefix('"')?.split_once('"')?.0.to_owned());
    source.split(".route(").skip(1).map(|rest| path(rest).expect("a route's path is written out")).collect()
}
