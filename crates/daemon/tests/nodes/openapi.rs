//! The description of the API, against the routes in the source and the answers of a real handset.

use std::collections::BTreeSet;
use std::path::Path;

use harrow_daemon::{run_handset, run_relay};
use serde_json::Value;

use crate::routes::routes_under;
use crate::support::{blank_payee, folder, get, start, unpack, with_steward};

/// Pairing is only on the Wi-Fi, metrics are no JSON, and the rest are not for programs.
const UNDESCRIBED: [&str; 5] = ["/v1/pair", "/metrics", "/v1/faults/lie", "/v1/{*rest}", "/v1/openapi.json"];

/// Whether a value has the types and the fields that its schema gives, and no other.
fn fits(value: &Value, schema: &Value, api: &Value) -> bool {
    if let Some(name) = schema["$ref"].as_str() {
        return fits(value, api.pointer(&name[1..]).expect("every reference leads somewhere"), api);
    } else if let Some(choices) = schema["anyOf"].as_array().or(schema["oneOf"].as_array()) {
        return choices.iter().any(|it| fits(value, it, api));
    }
    let is = |kind: &str| {
        schema["type"] == kind || schema["type"].as_array().is_some_and(|it| it.contains(&kind.into()))
    };
    match value {
        Value::Null => is("null"),
        Value::Bool(_) => is("boolean"),
        Value::Number(number) => is("number") || is("integer") && !number.is_f64(),
        Value::String(_) => is("string") && schema["enum"].as_array().is_none_or(|it| it.contains(value)),
        Value::Array(items) => is("array") && items.iter().all(|it| fits(it, &schema["items"], api)),
        Value::Object(fields) => {
            let mut required = schema["required"].as_array().into_iter().flatten();
            required.all(|name| fields.contains_key(name.as_str().unwrap()))
                && fields.iter().all(|(name, it)| fits(it, &schema["properties"][name], api))
        }
    }
}

#[tokio::test]
async fn every_route_is_described_and_answers_fit_their_descriptions() {
    let (valley, other) = (unpack("15"), unpack("15"));
    let payee = start(folder(&valley, "payee"), run_handset).await;
    let api = get(&payee, "/v1/openapi.json").await;
    for path in
        "account balances takings payments statement till inbox bills standing-orders household".split(' ')
    {
        let schema = &api["paths"][format!("/v1/{path}")]["get"]["responses"]["200"]["content"]["application/json"]
            ["schema"];
        let answer = get(&payee, &format!("/v1/{path}")).await;
        assert!(fits(&answer, schema, &api), "{path}: {answer} against {schema}");
        assert!(!fits(&true.into(), schema, &api), "{path} takes anything");
    }
    let release = &api["paths"]["/v1/payments/{id}/release"]["post"];
    assert_eq!(
        [&release["operationId"], &release["parameters"][0]["name"]],
        ["post_payments_id_release", "id"]
    );

    let relay = get(&start(folder(&valley, "relay"), run_relay).await, "/v1/openapi.json").await;
    let blank = get(&blank_payee(&other, &with_steward(&other)).await, "/v1/openapi.json").await;
    let described = [api, relay, blank]
        .into_iter()
        .flat_map(|it| it["paths"].as_object().unwrap().clone().into_iter().map(|it| it.0));
    let in_source = routes_under(&Path::new(env!("CARGO_MANIFEST_DIR")).join("src"));
    assert_eq!(
        BTreeSet::from_iter(described.chain(UNDESCRIBED.map(String::from))),
        BTreeSet::from_iter(in_source)
    );
}
