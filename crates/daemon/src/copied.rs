//! A relay's database that another relay wrote.
//!
//! Keepers copy a survivor's database to revive a ward that has lost its records. The survivor may sit in other wards
//! too, and there a copy must not pass for a seat that remembers. Only the keeper knows which ward it is for.

use harrow_base::disk::{Disk, Table, Writes};
use harrow_charter::{Charter, RelayId};
use harrow_node::keep_only_ward;

use crate::{Folder, Store, StoreError};

const OWNER: Table<(), RelayId> = Table::new(0x6f);

/// Makes the database this relay's own. Of a copy, that leaves the rows of the ward that the folder names.
pub(crate) fn adopt(
    store: &Store,
    folder: &Folder,
    charter: &Charter,
    relay: RelayId,
) -> Result<(), StoreError> {
    let owners: Vec<_> = OWNER.load(&store.table(OWNER.prefix)?).map_err(StoreError::Unusable)?;
    if owners != [((), relay)] {
        let (old, mut writes) = (store.disk()?, Writes::default());
        let mut new: Disk = old.clone();
        if !owners.is_empty() {
            let member = folder.copied_for().and_then(|name| charter.named(name.trim()));
            keep_only_ward(&mut new, charter.member(member.ok_or(StoreError::Copied)?).ward);
        }
        OWNER.put(&mut writes, &(), &relay);
        writes.apply_to(&mut new);
        store.change(&old, &new)?;
    }
    Ok(folder.forget_copied_for()?)
}
