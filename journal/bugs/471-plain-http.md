# 471. The PIN, the cookie and the recovery words crossed the Wi-Fi in plain HTTP (54, K25)
**State:** fixed for recordings. A false access point can still trick a member. **Found by** a model, reading the documents.

## How it showed
The pairing link was `http://`, and WPA2 hides nothing from one who has its password.

## Cause
HTTPS had been turned down for its warning.

## Fix
TLS 1.3 by rustls, with a certificate that each handset signs once. Its fingerprint is on the card. Port 80 redirects pages and refuses the API. The cookie is `Secure`,
and one from an earlier release is swapped at the first visit. A loopback address stays plain.

Weighed, and not built: one certificate for all handsets, whose key every thief would have; an authority installed on each phone, which could sign for any site;
redirecting captive-portal probes, which would open a window that is not the member's browser. HSTS does not apply to a bare address.

## Tests
The three in `daemon/tests/nodes/tls.rs` failed before, as did the marked one in `phones.test.js`. `an old card leads to HTTPS…` there goes through Chromium's own warning.

## Cost
A warning at the first visit, and whenever the browser forgets. What the pages had stored in the browser stays with the old origin. rustls marks its `ring` provider deprecated, for want of a post-quantum exchange.
No real phone was tried, nor an arm64 build, nor `tests/packages/run`.

## What is left
A phone has no anchor but the member's eye, so whoever passes a warning unread, or opens an `http://` link, can be shown false pages. One who recorded an old cookie can swap it first: the true phone then says *Not paired*.
