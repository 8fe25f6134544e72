//! A text to a group is an ordinary text to each of its members, which begins `[Choir +17 +204] `. The numbers are the
//! members other than its two ends. So each text says all that there is to a group, and no handset keeps a list of them.

use alloc::collections::BTreeSet;
use alloc::format;
use alloc::string::String;
use alloc::vec::Vec;

use harrow_charter::MemberId;
use harrow_node::Text;

/// The writer among them. Each other costs the relays a text.
pub const MEMBERS: core::ops::RangeInclusive<usize> = 3..=8;
pub const NAME_BYTES_MAX: usize = 30;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum GroupError {
    #[error(
        "name: a group's name has 1 to {NAME_BYTES_MAX} letters, or fewer if they are not plain Latin ones, and no [, ] or +"
    )]
    BadName,
    #[error("members: a group has {} to {} members, counting you", MEMBERS.start(), MEMBERS.end())]
    BadSize,
}

/// With another name or another member, it is another group.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Group {
    name: String,
    members: BTreeSet<MemberId>,
}

impl Group {
    pub fn new(name: &str, members: BTreeSet<MemberId>) -> Result<Self, GroupError> {
        let name = name.trim();
        let is_odd = |letter: char| letter.is_control() || "[]+".contains(letter);
        if !(1..=NAME_BYTES_MAX).contains(&name.len()) || name.contains(is_odd) {
            return Err(GroupError::BadName);
        }
        MEMBERS
            .contains(&members.len())
            .then(|| Self { name: name.into(), members })
            .ok_or(GroupError::BadSize)
    }

    /// The group and the words. `None` for any other text.
    pub fn read(text @ Text { sender, recipient, body }: &Text) -> Option<(Self, &str)> {
        let (heading, words) = body.strip_prefix('[')?.split_once("] ")?;
        let mut parts = heading.split(" +");
        let name = parts.next()?;
        let others = parts.map(|it| it.parse().ok().map(MemberId));
        let members = others.chain([Some(*sender), Some(*recipient)]).collect::<Option<_>>()?;
        let group = Self::new(name, members).ok()?;
        (group.text(*sender, *recipient, words) == *text && sender != recipient).then_some((group, words))
    }

    /// The copy for one member.
    pub fn text(&self, sender: MemberId, recipient: MemberId, words: &str) -> Text {
        let others = self.members.iter().filter(|it| ![sender, recipient].contains(it));
        let numbers = String::from_iter(others.map(|it| format!(" +{}", it.0)));
        Text { sender, recipient, body: format!("[{}{numbers}] {words}", self.name) }
    }

    pub fn name(&self) -> &str {
        &self.name
    }

    pub fn members(&self) -> impl Iterator<Item = MemberId> {
        self.members.iter().copied()
    }

    /// The same on every member's handset. It has 53 bits, which a page can hold.
    pub fn id(&self) -> u64 {
        let members = Vec::from_iter(self.members().flat_map(|it| it.0.to_be_bytes()));
        let hash = blake3::keyed_hash(blake3::hash(self.name.as_bytes()).as_bytes(), &members);
        u64::from_be_bytes(*hash.as_bytes().first_chunk().expect("a hash has 32 bytes")) >> 11
    }
}

#[test]
fn every_copy_reads_back_as_one_group_and_no_other_text_does() {
    let [ada, ben, cy] = [3, 17, 204].map(MemberId);
    let choir = Group::new(" Choir ", [ada, ben, cy].into()).unwrap();
    assert_eq!(choir.text(ada, ben, "At six").body, "[Choir +204] At six");
    for (from, to) in [(ada, ben), (ada, cy), (cy, ben)] {
        assert_eq!(Group::read(&choir.text(from, to, "[a] b")), Some((choir.clone(), "[a] b")));
    }
    for body in
        ["[Choir] Hi", "[Choir +3] Hi", "[Choir +9 +8] Hi", "[Choir +09] Hi", "[ +9] Hi", "[2 +2]", "Hi"]
    {
        assert_eq!(Group::read(&Text { sender: ada, recipient: ben, body: body.into() }), None, "{body}");
    }
    assert_eq!(Group::new("A+", [ada, ben, cy].into()), Err(GroupError::BadName));
    assert_eq!(Group::new("All", (0..9).map(MemberId).collect()), Err(GroupError::BadSize));
}
