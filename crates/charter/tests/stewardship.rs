//! What a steward can and cannot get into the charter.

use harrow_base::radio::Band;
use harrow_charter::keys::{Application, Card, Secret, Words};
use harrow_charter::signature::{Claim, Pairings, Signature, Verifier};
use harrow_charter::stewardship::AmendmentError::*;
use harrow_charter::stewardship::{
    Amendment, AmendmentError, BadSlip, Change, Membership, Move, NewRelay, Slip, Steward, Successor,
};
use harrow_charter::{
    Amount, BadImage, Charter, FORMAT, FileError, Founding, HandsetId, ImageWriter, Link, MemberId,
    NewMember, OpeningBalance, RelayId, Site, SiteId, Survey, WardId,
};

const ANN: MemberId = MemberId(0);
const VACANCY: MemberId = MemberId(1);
const ANNS: Words = Words([1; 32]);
const BENS: Words = Words([2; 32]);

fn key(number: u8) -> Secret {
    Secret::from_seed(&[number; 32])
}

fn charter() -> Charter {
    let links: Vec<_> = (0..8).map(|to| Link { to: SiteId(to), snr_db: 5.0, loss: 0.0 }).collect();
    let site = Site {
        name: "site".into(),
        village: "village".into(),
        x_km: 0.0,
        y_km: 0.0,
        is_market: false,
        links: links.into(),
        market: None,
    };
    let enrolment = Secret::from_seed(&ANNS.seed(0)).enrol();
    let founding = Founding {
        name: "One village".into(),
        network_key: [1; 32],
        band: Band::EU868,
        survey: Survey { sites: vec![site; 8] },
        nearby_km: 6.0,
        relays: (0..7).map(|relay| key(relay).enrol()).collect(),
        handsets: vec![("Ann's".into(), SiteId(7))],
        members: vec![NewMember {
            name: "Ann".into(),
            handset: HandsetId(0),
            credit_limit: Amount::ZERO,
            enrolment,
        }],
    };
    let mut charter = Charter::found(founding).unwrap();
    charter.appoint(Steward { key: key(100).enrol().key, handset: HandsetId(0) }, 2);
    charter.stewardship.recovery.insert(ANN, ANNS.fingerprint());
    charter
}

fn amend(charter: &Charter, change: Change) -> Result<Charter, AmendmentError> {
    charter.amended(&Amendment::sign(change, &key(100), charter), &Pairings)
}

fn admit(member: MemberId, name: &str, application: Application) -> Change {
    Change::Admit { member, name: name.into(), limit: Amount::ZERO, application }
}

#[test]
fn an_admission_fills_a_vacancy_and_changes_the_length_of_no_list() {
    let (before, application) = (charter(), Application::from_slip(&BENS.apply().to_slip()).unwrap());
    let after = amend(&before, admit(VACANCY, "Ben", application)).unwrap();
    assert_eq!((after.named("Ben"), after.seed_from(VACANCY, &BENS)), (Some(VACANCY), Some(BENS.seed(0))));
    assert_eq!((after.members.len(), after.handsets.len(), &after.wards), (3, 3, &before.wards));
    assert_eq!((before.vacancies().count(), after.vacancies().count()), (2, 1));
}

#[test]
fn a_charter_that_is_read_in_place_is_amended_as_one_on_the_heap() {
    let mut held = charter();
    held.openings.insert(VACANCY, OpeningBalance { hundredths: 5, kept_for: Some("Ben".into()) });
    let image = &*ImageWriter::new(&held).finish().leak();
    let mut in_place = Charter::in_place(image).unwrap();
    let (limit, application) = (Amount::ZERO, BENS.apply());
    for change in [
        Change::Join { member: VACANCY, household: HandsetId(0), name: "Ben".into(), limit, application },
        Change::MakeRoom { home: SiteId(7), ward: WardId(0), count: 2 },
        admit(MemberId(4), "Zoë", Words([3; 32]).apply()),
        Change::Limit { member: ANN, limit: 9.try_into().unwrap() },
        Change::Move(Move::sign(ANN, 1, &ANNS, &held)),
    ] {
        (held, in_place) = (amend(&held, change.clone()).unwrap(), amend(&in_place, change).unwrap());
        assert_eq!(in_place.to_file(), held.to_file());
    }
    let untouched = in_place.member(MemberId(2)).key.signing.uncompressed();
    assert!(image.as_ptr_range().contains(&untouched.as_ptr()));
}

#[test]
fn a_damaged_or_cut_image_is_refused() {
    let mut image = ImageWriter::new(&charter()).finish();
    assert_eq!(Charter::in_place(image[..image.len() / 2].to_vec().leak()), Err(BadImage));
    image[1000] ^= 1;
    assert_eq!(Charter::in_place(image.leak()), Err(BadImage));
}

#[test]
fn nothing_verifies_under_the_key_of_a_vacancy_even_from_a_file() {
    let charter: Charter = postcard::from_bytes(&postcard::to_allocvec(&charter()).unwrap()).unwrap();
    let claim =
        |member| Claim { signers: vec![&charter.member(member).key.signing], message: vec![member.0 as u8] };
    let anns = Secret::from_seed(&ANNS.seed(0)).sign(&[0]);
    assert!(Pairings.verify(&[claim(ANN)], &anns));
    assert!(!Pairings.verify(&[claim(VACANCY)], &Signature::NONE));
    assert!(!Pairings.verify(&[claim(ANN), claim(VACANCY)], &anns));
}

#[test]
fn only_the_stewards_next_amendment_counts() {
    let (charter, freeze) = (charter(), Change::Freeze { member: ANN, is_frozen: true });
    let signed = Amendment::sign(freeze.clone(), &key(100), &charter);
    let altered =
        Amendment { change: Change::Limit { member: ANN, limit: 9.try_into().unwrap() }, ..signed.clone() };
    assert_eq!(charter.amended(&Amendment::sign(freeze, &key(0), &charter), &Pairings), Err(NotNext));
    assert_eq!(charter.amended(&altered, &Pairings), Err(NotNext));
    assert_eq!(charter.amended(&signed, &Pairings).unwrap().amended(&signed, &Pairings), Err(NotNext));
}

#[test]
fn a_steward_cannot_take_an_account_nor_give_one_key_two_places() {
    let (charter, own) = (charter(), Words([3; 32]));
    let with_own_card = Move { card: Card::of(&key(50)), ..Move::sign(ANN, 1, &ANNS, &charter) };
    let mut unproven = Card::of(&key(50));
    unproven.0[128..].copy_from_slice(&Card::of(&key(51)).0[128..]);
    for (change, error) in [
        (admit(ANN, "Ben", own.apply()), NotVacant),
        (admit(VACANCY, "Ann", own.apply()), NameTaken),
        (admit(VACANCY, "Ben\n", own.apply()), BadName),
        (admit(VACANCY, "Ben", Application { recovery: own.fingerprint(), ..BENS.apply() }), UnprovenKey),
        (admit(VACANCY, "Ben", ANNS.apply()), KeyTaken),
        (admit(MemberId(9), "Ben", own.apply()), Unknown),
        (Change::Move(Move::sign(ANN, 1, &own, &charter)), UnprovenMove),
        (Change::Move(with_own_card), UnprovenMove),
        (Change::Replace { relay: RelayId(0), card: Card::of(&key(1)) }, KeyTaken),
        (Change::Replace { relay: RelayId(0), card: unproven }, UnprovenKey),
        (Change::Limit { member: VACANCY, limit: 9.try_into().unwrap() }, Unknown),
    ] {
        assert_eq!(amend(&charter, change.clone()).err(), Some(error), "{change:?}");
    }
}

#[test]
fn a_thief_with_the_everyday_seed_cannot_move_the_account_and_no_move_brings_an_old_key_back() {
    let charter = amend(&charter(), Change::Freeze { member: ANN, is_frozen: true }).unwrap();
    let moving = |generation, words: &Words| Change::Move(Move::sign(ANN, generation, words, &charter));
    assert_eq!(amend(&charter, moving(1, &Words(ANNS.seed(0)))), Err(UnprovenMove));
    let moved = amend(&amend(&charter, moving(1, &ANNS)).unwrap(), moving(2, &ANNS)).unwrap();
    assert_eq!((moved.seed_from(ANN, &ANNS), moved.is_frozen(ANN)), (Some(ANNS.seed(2)), false));
    assert_eq!(amend(&moved, moving(1, &ANNS)), Err(StaleMove));
}

#[test]
fn a_charter_of_a_newer_format_is_told_from_a_damaged_one() {
    let hashed = |body: &[u8]| [body, blake3::hash(body).as_bytes()].concat();
    let mut file = charter().to_file();
    assert_eq!(Charter::from_file(&file), Ok(charter()));
    file[40] ^= 1;
    assert_eq!(Charter::from_file(&file), Err(FileError::Damaged));
    let newer = hashed(&[&b"harrow charter\0"[..], &(FORMAT + 1).to_be_bytes(), b"anything"].concat());
    assert_eq!(Charter::from_file(&newer), Err(FileError::Newer(FORMAT + 1)));
    let unversioned = hashed(&postcard::to_allocvec(&charter()).unwrap());
    assert_eq!(Charter::from_file(&unversioned), Err(FileError::Unversioned));
}

#[test]
fn spare_relays_come_before_the_spots_and_have_no_links() {
    let mut charter = charter();
    charter.reserve_relays(3);
    let home = charter.handset(HandsetId(0)).home;
    assert_eq!((home, charter.capacity().relays, charter.capacity().sites), (SiteId(10), 10, 11));
    assert_eq!(charter.relays_in_service().count(), 7);
    assert!(
        charter.survey.link(SiteId(0), home).is_some() && charter.survey.link(SiteId(0), SiteId(7)).is_none()
    );
}

#[test]
fn a_steward_cannot_put_their_own_agreeing_key_in_an_application() {
    let mut application = BENS.apply();
    application.card.0[96..128].copy_from_slice(&Card::of(&key(50)).0[96..128]);
    assert_eq!(amend(&charter(), admit(VACANCY, "Ben", application)), Err(UnprovenKey));
}

fn new_relay(name: &str, x_km: f64, charter: &Charter) -> Change {
    Change::AddRelay(NewRelay::estimate(name.into(), (x_km, 0.0), Card::of(&key(60)), charter).unwrap())
}

fn join(member: MemberId, household: u32) -> Change {
    let (household, name, application) = (HandsetId(household), "Ben".into(), BENS.apply());
    Change::Join { member, household, name, limit: Amount::ZERO, application }
}

#[test]
fn an_exchange_grows_within_its_capacity_and_no_number_changes_its_meaning() {
    let mut founded = charter();
    founded.reserve_relays(1);
    let (home, ward) = (founded.handset(HandsetId(0)).home, WardId(0));
    let room = |count| Change::MakeRoom { home, ward, count };
    let changes = [room(253), join(MemberId(200), 0), new_relay("mill", 1.0, &founded)];
    let grown = changes.into_iter().fold(founded.clone(), |charter, change| amend(&charter, change).unwrap());
    assert_eq!((grown.capacity(), grown.founded()), (founded.capacity(), founded.founded()));
    assert!(grown.ward(ward).members.starts_with(&founded.ward(ward).members));
    assert_eq!(grown.handset(HandsetId(0)).members, [ANN, MemberId(200)]);
    assert_eq!((grown.relay_name(RelayId(7)), grown.relays_in_service().count()), ("mill", 8));
    assert!(
        grown.survey.link(home, SiteId(7)).is_some() && grown.survey.link(SiteId(7), SiteId(0)).is_some()
    );

    assert_eq!(amend(&grown, room(1)).err(), Some(NoRoom(0)));
    assert_eq!(amend(&grown, new_relay("tower", 1.0, &founded)).err(), Some(NoSpareRelay));
    for (change, error) in [
        (Change::MakeRoom { home: SiteId(0), ward, count: 1 }, Unknown),
        (Change::Replace { relay: RelayId(7), card: Card::of(&key(60)) }, Unknown),
        (new_relay("site", 1.0, &founded), SiteNameTaken),
        (new_relay("mill", 50.0, &founded), OutOfReach),
        (join(ANN, 0), NotVacant),
        (join(VACANCY, 2), Unknown),
    ] {
        assert_eq!(amend(&founded, change.clone()).err(), Some(error), "{change:?}");
    }
}

#[test]
fn a_member_who_has_left_keeps_their_name_and_the_steward_cannot_leave() {
    let set = |member, membership| Change::Membership { member, membership };
    let charter = amend(&charter(), admit(VACANCY, "Ben", BENS.apply())).unwrap();
    assert_eq!(amend(&charter, set(ANN, Membership::Leaving)).err(), Some(StewardLeaving));
    assert_eq!(amend(&charter, set(VACANCY, Membership::Left)).err(), Some(NotLeaving));
    let leaving = amend(&charter, set(VACANCY, Membership::Leaving)).unwrap();
    let left = amend(&leaving, set(VACANCY, Membership::Left)).unwrap();
    assert_eq!((left.directory().count(), left.bars(ANN, VACANCY), left.bars(VACANCY, ANN)), (1, true, true));
    assert_eq!(amend(&left, admit(MemberId(2), "Ben", Words([3; 32]).apply())).err(), Some(NameTaken));
    assert!(!amend(&left, set(VACANCY, Membership::Staying)).unwrap().bars(ANN, VACANCY));
}

#[test]
fn after_a_handover_only_the_new_key_signs_and_the_old_one_never_comes_back() {
    let charter = amend(&charter(), admit(VACANCY, "Ben", BENS.apply())).unwrap();
    let offer = |handset, key| Successor::sign(HandsetId(handset), &key, &charter);
    let misdirected = Successor { handset: HandsetId(0), ..offer(1, key(101)) };
    assert_eq!(amend(&charter, Change::HandOver(misdirected)).err(), Some(UnprovenKey));
    assert_eq!(amend(&charter, Change::HandOver(offer(2, key(101)))).err(), Some(Unknown));

    let handed = amend(&charter, Change::HandOver(offer(1, key(101)))).unwrap();
    let by_heir = |change| handed.amended(&Amendment::sign(change, &key(101), &handed), &Pairings).err();
    let freeze = Change::Freeze { member: ANN, is_frozen: true };
    assert_eq!((amend(&handed, freeze.clone()).err(), by_heir(freeze)), (Some(NotNext), None));
    assert_eq!(by_heir(Change::HandOver(offer(0, key(100)))), Some(KeyTaken));
}

/// Such a node holds just what it would hold if there had been no handover, and the steward had signed this.
#[test]
#[should_panic(expected = "a retired key has misled it")]
fn a_copy_of_a_retired_key_does_not_mislead_a_node_that_missed_the_handover() {
    let lagging = amend(&charter(), admit(VACANCY, "Ben", BENS.apply())).unwrap();
    amend(&lagging, Change::HandOver(Successor::sign(HandsetId(1), &key(101), &lagging))).unwrap();
    let rival = amend(&lagging, Change::Freeze { member: ANN, is_frozen: true });
    assert!(rival.is_err(), "a retired key has misled it");
}

#[test]
fn a_slip_is_found_in_a_link_and_one_that_is_cut_is_told_from_one_of_another_kind() {
    let slip = BENS.apply().to_slip();
    let link = format!("http://192.168.72.1/#/admit?name=Ben&edition=0&application={slip}");
    assert_eq!(Application::from_slip(&link).map(|it| it.to_slip()), Ok(slip.clone()));
    assert_eq!(Application::from_slip(&link[..link.len() - 20]).err(), Some(BadSlip::Damaged));
    assert_eq!(Card::from_slip(&slip).err(), Some(BadSlip::OtherKind("relay")));
}

#[test]
fn a_deputy_can_sign_the_handover_to_themselves_and_nothing_else_until_they_are_dismissed() {
    let charter = amend(&charter(), admit(VACANCY, "Ben", BENS.apply())).unwrap();
    let offer = |number| Successor::sign(HandsetId(1), &key(number), &charter);
    let by_deputy =
        |charter: &Charter, change| charter.amended(&Amendment::sign(change, &key(101), charter), &Pairings);
    let named = amend(&charter, Change::Deputy(Some(offer(101)))).unwrap();
    for change in
        [Change::HandOver(offer(102)), Change::Deputy(None), Change::Freeze { member: ANN, is_frozen: true }]
    {
        assert_eq!(by_deputy(&named, change).err(), Some(NotNext));
    }
    let ends = [Change::Deputy(None), Change::Deputy(Some(offer(102))), Change::HandOver(offer(102))];
    for without in ends.map(|change| amend(&named, change).unwrap()).iter().chain([&charter]) {
        assert_eq!(by_deputy(without, Change::HandOver(offer(101))).err(), Some(NotNext));
    }
    let taken = by_deputy(&named, Change::HandOver(offer(101))).unwrap();
    assert_eq!((&taken.steward().unwrap().key, taken.deputy()), (&key(101).enrol().key, None));
    assert!(taken.amendments().iter().all(|it| taken.was_signed(it, &Pairings)));
}

#[test]
fn a_corrected_name_goes_on_meaning_its_member() {
    let rename = |member, former: &str, name: &str| Change::Rename {
        member,
        former: former.into(),
        name: name.into(),
    };
    let renamed = amend(&charter(), rename(ANN, "Ann", "Anne")).unwrap();
    assert_eq!((renamed.member(ANN).name, renamed.named("Ann")), ("Anne", Some(ANN)));
    assert_eq!(amend(&renamed, admit(VACANCY, "Ann", BENS.apply())).err(), Some(NameTaken));
    let with_ben = amend(&renamed, admit(VACANCY, "Ben", BENS.apply())).unwrap();
    assert_eq!(amend(&with_ben, rename(VACANCY, "Ben", "Ann")).err(), Some(NameTaken));
    assert_eq!(amend(&with_ben, rename(VACANCY, "Anne", "Cy")).err(), Some(Unknown));
    assert_eq!(amend(&with_ben, rename(ANN, "Anne", "Ann")).unwrap().named("Anne"), Some(ANN));
}

#[test]
fn the_words_bring_back_a_key_that_was_offered_under_an_earlier_steward() {
    let charter = amend(&charter(), admit(VACANCY, "Ben", BENS.apply())).unwrap();
    let seed = charter.next_steward_seed(VACANCY, &BENS);
    let to_ben = Change::HandOver(Successor::sign(HandsetId(1), &Secret::from_seed(&seed), &charter));
    let rekeyed =
        amend(&charter, Change::HandOver(Successor::sign(HandsetId(0), &key(101), &charter))).unwrap();
    let handed = rekeyed.amended(&Amendment::sign(to_ben, &key(101), &rekeyed), &Pairings).unwrap();
    assert_eq!(handed.steward_seed_from(VACANCY, &BENS), Some(seed));
}
