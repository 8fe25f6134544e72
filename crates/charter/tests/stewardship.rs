//! What a steward can and cannot get into the charter.

use harrow_base::radio::Band;
use harrow_charter::keys::{Application, Card, Secret, Words};
use harrow_charter::signature::{Claim, Pairings, Signature, Verifier};
use harrow_charter::stewardship::AmendmentError::*;
use harrow_charter::stewardship::{Amendment, AmendmentError, Change, Move, Slip, Steward};
use harrow_charter::{
    Amount, Charter, FORMAT, FileError, Founding, HandsetId, Link, MemberId, NewMember, RelayId, Site,
    SiteId, Survey,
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
        links,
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
