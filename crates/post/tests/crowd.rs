//! More new writers than a handset keeps conversations for.

mod valley;

use std::collections::VecDeque;

use harrow_base::disk::Disk;
use harrow_base::{Dice, Duration, RequestId, Start, Time};
use harrow_charter::keys::Secret;
use harrow_charter::{Address, HandsetId, MemberId, Parcel, Urgency};
use harrow_post::{Post, Text};
use rand::SeedableRng;
use valley::holds;

const WRITERS: usize = 240;
/// The reader's duty cycle lets it send a parcel this often.
const READERS_GAP_S: u64 = 30;

#[test]
fn the_texts_of_240_new_writers_all_reach_a_reader_whose_challenges_queue() {
    let members = Vec::from_iter((0..=WRITERS).map(MemberId::at));
    let secrets = Vec::from_iter((0..=WRITERS).map(|it| Secret::from_seed(&[it as u8; 32])));
    let charter = valley::charter(&Vec::from_iter(members.chunks(1)), &secrets);
    let mut now = Time::from_secs(86_400);
    let mut posts = Vec::from_iter(members.iter().zip(secrets).map(|(&member, secret)| {
        let (keys, dice) = ([(member, secret)], Dice::seed_from_u64(member.index() as u64));
        Post::new(charter.clone(), &keys, |_| holds(0), &Disk::new(), Start::Restart, dice, now).unwrap()
    }));
    let (reader, writers) = posts.split_first_mut().unwrap();
    let mut queue = VecDeque::new();
    for second in 0..24 * 3600 {
        now += Duration::from_secs(1);
        for (index, writer) in (1..).zip(&mut *writers) {
            if second == 5 * index as u64 {
                let text = Text { sender: members[index], recipient: members[0], body: "Count me in".into() };
                writer.write(now, RequestId(0), text).unwrap();
            } else if writer.poll_timeout().is_some_and(|due| due <= now) {
                writer.handle_timeout(now);
            }
            // The reader is off for the first four hours.
            for parcel in writer.take_effects().parcels.into_iter().filter(|_| second > 4 * 3600) {
                reader.handle_parcel(now, Address::Handset(HandsetId::at(index)), &parcel.bytes, None);
            }
        }
        reader.handle_timeout(now);
        for parcel in reader.take_effects().parcels {
            // A node queues an urgent answer once.
            if parcel.urgency != Urgency::Text || queue.iter().all(|it: &Parcel| it.bytes != parcel.bytes) {
                queue.push_back(parcel);
            }
        }
        if second % READERS_GAP_S == 0
            && let Some(parcel) = queue.pop_front()
            && let Address::Handset(to) = parcel.to
        {
            writers[to.index() - 1].handle_parcel(now, Address::Handset(HandsetId(0)), &parcel.bytes, None);
        }
    }
    assert_eq!(reader.inbox().len(), WRITERS);
    assert!(writers.iter().all(Post::is_settled));
}
