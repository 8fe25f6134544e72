//! Rewrites a witness's locks and papers from before there were prevotes. Rows have no field names, so tuples can stand
//! for both the old types and the new.

use alloc::vec::Vec;

use harrow_base::disk::{Damaged, Disk, Table, Writes};
use harrow_charter::{Amount, MemberId, WardId};
use serde::{Deserialize, Serialize};

// These are the types of format 2, and not the live ones of the same names.
type Seq = u32;
type Round = u16;
type Opener = u32;
type Seat = u32;
type Stamp = u32;
type Reference = [u8; 3];
type Signature = Vec<u8>;
/// With its mark, and whether all before it are receipted.
type Order = (MemberId, Seq, Deed, Option<(u32, bool)>, bool);
type Batch = (WardId, Stamp, Round, Vec<Order>);
type Opening = (MemberId, Seq, Round, Opener, Signature);

#[derive(Serialize, Deserialize)]
enum Deed {
    Pay(MemberId, Amount),
    Void(u8),
    Heed(u32, Amount),
}

/// An optional field that is new, and empty.
type Added = Option<()>;

type Lock = (Round, Vec<(Round, Order)>);
type Rest = (Vec<(Order, Reference)>, Option<Reference>, Stamp);
type OldOpen = (Seq, Lock, Vec<Reference>, Rest);
type NewOpen = (Seq, (Lock, Added), Vec<Reference>, Added, Rest);

type OldReports = (MemberId, Seq, Vec<(Seat, (Lock, Opener))>, Signature);
/// The inquiries, and whether the key admitted a split.
type OldGrounds = Option<(Vec<OldReports>, bool)>;

#[derive(Serialize, Deserialize)]
enum Paper<Grounds> {
    Submission(Batch, Signature, Grounds),
    Opening(Opening),
}

const OLD_LOCKS: Table<(WardId, MemberId), OldOpen> = Table::new(0x11);
const NEW_LOCKS: Table<(WardId, MemberId), NewOpen> = Table::new(0x11);
const OLD_PAPERS: Table<(WardId, Reference), Paper<OldGrounds>> = Table::new(0x12);
const NEW_PAPERS: Table<(WardId, Reference), Paper<(Added, Added)>> = Table::new(0x12);

/// Every vote and promise is kept. A paper loses its grounds, which no witness would accept now, and one that admitted a
/// split is dropped, since its signature no longer verifies.
pub fn make_room_for_prevotes(rows: &mut Disk) -> Result<(), Damaged> {
    let mut writes = Writes::default();
    for (key, (seq, lock, papers, rest)) in OLD_LOCKS.load::<Vec<_>>(rows)? {
        NEW_LOCKS.put(&mut writes, &key, &(seq, (lock, None), papers, None, rest));
    }
    for (key, paper) in OLD_PAPERS.load::<Vec<_>>(rows)? {
        match paper {
            Paper::Submission(.., Some((_, true))) => NEW_PAPERS.remove(&mut writes, &key),
            Paper::Submission(batch, signature, _) => {
                NEW_PAPERS.put(&mut writes, &key, &Paper::Submission(batch, signature, (None, None)));
            }
            Paper::Opening(_) => {}
        }
    }
    writes.apply_to(rows);
    Ok(())
}
