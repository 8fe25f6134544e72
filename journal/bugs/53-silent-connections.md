# 53. Silent connections stopped the pages and the command line

**State:** fixed.

## How it showed
A phone that walks out of the Wi-Fi closes none of its connections. After about a thousand of them the handset had no file left to open,
and answered nobody. An unpaired phone could also make each connection hold 400 KB, by never finishing the head of a request.

## Cause
The server accepted any number of connections, never closed one, and read ahead as far as the HTTP library's default allows.

## Fix
`crates/daemon/src/connections.rs` serves both listeners. Each has at most 256 connections, with 32 KB of buffer each. When it is full it closes the least
recently used connection of the client that has the most, so a flood displaces only itself. TCP keepalives clear the dead ones meanwhile.
Keepalives alone were tried first. They do nothing against a phone that is still there. An idle timeout was not used, since it would race with a client that reuses its connection.

## Tests
In `crates/daemon/tests/phones.rs`: `silent_connections_make_room_for_new_ones_and_a_flood_displaces_only_itself` and `a_request_cannot_take_memory_by_a_long_head`.
The first case was run again at 2c74402, and passes: of 1,024 silent connections the handset kept 256, each with a keepalive.

## Cost
A request whose head is over 32 KB is turned down. A client with over 256 connections at once loses its oldest, and must send that request again.

## Review
A second reader found no way round the bounds. On loopback all clients count as one, so a flood there can close another client's long wait for the feed, which is safe to repeat.
Another held 3,000 unfinished heads and bodies open against a real handset. It went on answering, and its memory peaked at 28 MB.
