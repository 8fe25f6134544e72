//! The waiting texts of a backup whose outbox is not the disk's. They keep their origins, so the recipient's rules order
//! them, and store none twice, as if their own disk had come back.

use alloc::collections::{BTreeMap, BTreeSet};
use alloc::vec::Vec;

use harrow_base::disk::{Damaged, Disk};
use harrow_charter::MemberId;

use super::outboxes;
use super::sent::{Sent, request_of};
use crate::lineage::{Origin, runs_of};
use crate::store::{ACKED, Block, KEYS_SENT, Pair, UNSENT, Unsent, Written};

/// All the member's texts that wait in a backup: those of its outbox, and those of backups that had been added to it.
pub(super) fn of_backup(
    backup: &Disk,
    member: MemberId,
    block: Block,
) -> Result<BTreeMap<Pair, Vec<Unsent>>, Damaged> {
    let mut all = BTreeMap::<_, Vec<_>>::new();
    for row in UNSENT.rows(backup) {
        let ((pair, life), run) = row?;
        all.entry(pair).or_default().push(Some(run).filter(|it| it.is_sound(life)).ok_or(UNSENT.damaged())?);
    }
    let (acked, keys) = (ACKED.load::<BTreeMap<_, _>>(backup)?, KEYS_SENT.load::<BTreeMap<_, _>>(backup)?);
    for (pair, outbox) in outboxes(backup)? {
        let acked = acked.get(&pair).copied().unwrap_or(0);
        let (runs, mut start) = (runs_of(outbox.iter().map(Written::author)), 0);
        for (count, run) in runs.iter().enumerate() {
            let waiting = core::mem::replace(&mut start, run.end).max(acked)..run.end;
            let mut kept =
                waiting.map(|at| (at, &outbox[at as usize])).take_while(|(_, it)| !it.is_lost()).peekable();
            let Some(&(first, _)) = kept.peek().filter(|(_, it)| !it.is_overtaken) else { continue };
            let key = |position| keys.get(&(pair, Origin { author: run.life, position })).copied();
            let (earlier, texts) =
                (runs[..count].into(), kept.map(|(at, it)| (it.clone(), key(at))).collect());
            all.entry(pair).or_default().push(Unsent {
                before: 0,
                earlier,
                acked,
                first,
                texts,
                is_fresh: false,
            });
        }
    }
    all.retain(|pair, _| pair.own == member);
    for (written, _) in all.values_mut().flatten().flat_map(|run| &mut run.texts) {
        written.block = Some(block.or_earlier(written.block));
    }
    Ok(all)
}

/// Has the texts of these `runs` wait on the disk, but for those that it has `known` already. `listed` has them all.
pub(super) fn add(
    disk: &mut Disk,
    pair: Pair,
    mut runs: Vec<Unsent>,
    listed: &[Sent],
    known: &BTreeSet<Origin>,
) -> Result<(), Damaged> {
    let keys = KEYS_SENT.load::<BTreeMap<_, _>>(disk)?;
    let mut waiting = UNSENT.load::<BTreeMap<_, _>>(disk)?;
    let places = places(listed);
    let by_origin = BTreeMap::from_iter(places.iter().map(|place @ (text, _)| (text.origin, place)));
    let by_request =
        BTreeMap::from_iter(places.iter().map(|place @ (text, _)| (request_of(&text.written), place)));
    runs.sort_by_key(|run| run.first);
    for mut run in runs {
        let author = run.life();
        let origin = |position| Origin { author, position };
        let own = waiting.remove(&(pair, author));
        let is_waiting = |at: &u64| own.as_ref().is_some_and(|own| (own.first..own.end()).contains(at));
        let is_new = |at: &u64| !known.contains(&origin(*at)) && !is_waiting(at);
        // A text that the disk has repeated is never listed, so it looks new again once it has gone.
        let new = || (run.first..run.end()).filter(is_new);
        let Some(listed) = new().find(|&at| by_origin.contains_key(&origin(at))).or(new().next()) else {
            waiting.extend(own.map(|own| ((pair, author), own)));
            continue;
        };
        let first = (run.first..listed).rev().take_while(is_new).last().unwrap_or(listed);
        let count = (first..run.end()).take_while(is_new).count();
        run.texts = run.texts.drain((first - run.first) as usize..).take(count).collect();
        run.first = first;
        let mut place = None;
        for (at, (written, key)) in (first..).zip(&mut run.texts) {
            // The disk may list a repeat in its place. The key shows the recipient that those behind it follow that too.
            let twin = by_origin.get(&origin(at)).or_else(|| by_request.get(&request_of(written)));
            let Some(&&(text, before)) = twin else { continue };
            (written.request, *key) = (text.written.request, key.or(keys.get(&(pair, text.origin)).copied()));
            place = place.or(Some(before));
        }
        let ancestors = run.earlier.iter().map(|it| (it.life, it.end)).chain([(author, first)]);
        let ends =
            ancestors.filter_map(|(author, end)| Some(Origin { author, position: end.checked_sub(1)? }));
        let floors = ends.map(|last| {
            let in_outbox =
                by_origin.get(&last).filter(|(text, _)| !text.is_aside).map(|_| last.position + 1);
            in_outbox.max(waiting.get(&(pair, last.author)).map(|it| it.before)).unwrap_or(0)
        });
        run.before = floors.chain(place).max().unwrap_or(0);
        let run = match own {
            Some(mut own) if own.end() == first => {
                own.texts.append(&mut run.texts);
                own
            }
            Some(own) => own,
            None => run,
        };
        UNSENT.insert(disk, &(pair, author), &run);
        waiting.insert((pair, author), run);
    }
    Ok(())
}

/// Each text that has its words, with the position in the outbox that it is listed at or before. One that a backup brings
/// back goes before the gap that its loss has left.
fn places(listed: &[Sent]) -> Vec<(&Sent, u64)> {
    let mut next = 0;
    let texts = listed.iter().filter(|it| !it.written.is_lost());
    texts
        .map(|it| {
            (it, if it.is_aside { next } else { core::mem::replace(&mut next, it.origin.position + 1) })
        })
        .collect()
}
