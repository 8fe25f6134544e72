//! The API's description, which is made from the routes' own types. Their doc comments are its text.

use aide::axum::ApiRouter;
use aide::generate::GenContext;
use aide::openapi::{OpenApi, Operation, Response};
use aide::{OperationInput, OperationOutput};
use axum::body::Bytes;
use axum::http::header;
use axum::routing::get;
use axum::{Json, Router};
use serde_json::{Value, json};

use super::forms::Refusal;
use super::idempotency::{KEY_HEADER, is_recorded};
use super::upload::Upload;
use super::{Caller, Problem, SESSION_HEADER};

const ABOUT: &str = "Members go by name, amounts are whole hundredths, and every `…_s` is seconds since the exchange's clock \
    started. docs/api.md says what each request does.";

impl OperationInput for Caller {}

impl OperationInput for Upload {
    fn operation_input(context: &mut GenContext, operation: &mut Operation) {
        Bytes::operation_input(context, operation);
    }
}

impl OperationOutput for Problem {
    type Inner = Refusal;

    fn inferred_responses(
        context: &mut GenContext,
        operation: &mut Operation,
    ) -> Vec<(Option<u16>, Response)> {
        Vec::from_iter(Json::<Refusal>::operation_response(context, operation).map(|it| (None, it)))
    }
}

/// These routes, and their description at `/v1/openapi.json`.
pub fn described(routes: ApiRouter, title: &str) -> Router {
    let mut api = OpenApi::default();
    let routes = routes.finish_api(&mut api);
    let mut api = serde_json::to_value(api).expect("a description is plain data");
    api["info"] = json!({ "title": title, "version": env!("CARGO_PKG_VERSION"), "description": ABOUT });
    api["components"]["securitySchemes"] = json!({
        "token": { "type": "http", "scheme": "bearer", "description": "The file `token` in the node's folder" },
        "session": { "type": "apiKey", "in": "header", "name": SESSION_HEADER, "description": "From `/v1/unlock`" },
    });
    api["security"] = json!([{ "token": [] }, { "token": [], "session": [] }]);
    for (path, operations) in api["paths"].as_object_mut().into_iter().flatten() {
        for (method, operation) in operations.as_object_mut().into_iter().flatten() {
            complete(operation, method, path);
        }
    }
    let description = Bytes::from(api.to_string());
    routes
        .route("/v1/openapi.json", get(async || ([(header::CONTENT_TYPE, "application/json")], description)))
}

/// Adds what no handler's type says.
fn complete(operation: &mut Value, method: &str, path: &str) {
    let steps =
        path.trim_start_matches("/v1").split(|it: char| !it.is_alphanumeric()).filter(|it| !it.is_empty());
    operation["operationId"] = Vec::from_iter([method].into_iter().chain(steps)).join("_").into();
    let numbers = path.split('/').filter_map(|step| step.strip_prefix('{')?.strip_suffix('}'));
    let numbers = numbers
        .map(|name| json!({ "name": name, "in": "path", "required": true, "schema": { "type": "integer" } }));
    let key = (method == "post" && is_recorded(path)).then(
        || json!({ "name": KEY_HEADER, "in": "header", "schema": { "type": "string", "minLength": 16 } }),
    );
    let queried =
        operation["parameters"].as_array().into_iter().flatten().filter(|it| it["in"] == "query").cloned();
    operation["parameters"] = numbers.chain(queried).chain(key).collect();
}
