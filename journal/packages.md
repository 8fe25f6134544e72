# Packages and upgrades

**The problem.** A node was installed by copying a program and a unit file by hand. Worse, the database did not say what format it was in.
Rows that a new version could not read counted as damage, so the node set its database aside and started empty. A handset would have lost its texts at an upgrade.

## Formats

The database has one table with its format's number, and a backup has the number in its first line. `format.rs` lists the steps from each format to the next,
as functions on plain rows, so both take the same steps. They run in one transaction.

| not chosen | why |
|---|---|
| Rows that describe themselves, such as CBOR | It would cover added fields, but not the changes of key or of meaning that we have also made |
| A version in each row | Every reader would carry every old layout for ever |
| Setting a newer database aside, as a damaged one is | The keeper who installed the wrong package would lose data, when a refusal costs only a restart |
| Steps from the formats before the first packages | Their charter is refused too, and no exchange has used them |

So far the one real step changes no row. Steps that do are tested with a made-up one, on a disk that fails at each write in turn. `tests/upgrade.rs` starts real nodes on folders
that an earlier version wrote, and is what will notice a change that has no step.

A new file format of `redb` itself would look like damage to an older Harrow. The file would be kept, as `node.redb.damaged-…`, but the message would mislead.

## Packages

`cargo-deb` makes both from `crates/cli/Cargo.toml`, and writes the usual scripts for systemd. Debian's own tools would want every crate packaged or vendored.
There is no third package for the program that both share, so that a keeper on a roof needs one file.

The access point is NetworkManager's, since Raspberry Pi OS runs that already and `hostapd` would fight it for the interface. Installing does not start it,
because the keeper is probably logged in over that same Wi-Fi.

The first arm64 packages were cross-compiled with Debian 12's `rustc-web` 1.96 and its arm64 standard library. They have not been on a board.
