//! A handset works out where it is by holding what it hears against the survey.

use alloc::collections::{BTreeMap, VecDeque};
use alloc::vec::Vec;

use harrow_base::radio::SpreadingFactor::{self, Sf7, Sf8, Sf9, Sf10};
use harrow_base::{Duration, Time};
use harrow_charter::{RelayId, SiteId, estimate_snr_db};

use crate::clock::Clock;
use crate::hop::Core;
use crate::wire::{Place, Pocket, Who};
use crate::{Atlas, peek};

/// A frame this much stronger or weaker than the survey says is a reason to think again. At 8 dB, the
/// luckiest frames of faint links moved handsets about all night, and each move is told across the valley.
const SURPRISE_DB: f32 = 12.5;

/// The spread of a frame's strength around the survey's figure.
const SPREAD_DB: f32 = 4.0;
/// Handsets can be wrong about where they are, or lie, so it takes this many to outweigh silence.
const HANDSETS_TO_BELIEVE: usize = 3;
const MISSES_TO_BE_LOST: u8 = 3;
/// Relays that answer a hail and still do not ack are busy, and more hails would not help.
const SEARCH_GAP: Duration = Duration::from_secs(300);
const CLUES_MAX: usize = 6;
const CLUE_LIFE: Duration = Duration::from_secs(300);
/// How much likelier home or a market is than any other spot, as a logarithm.
const HAUNT_ODDS: f32 = 4.0;
/// And staying where it is.
const STAY_ODDS: f32 = 3.0;
/// And home, while no market is on. One link that the survey has wrong then moves nobody.
const QUIET_DAY_ODDS: f32 = 6.0;
/// What counts against a spot where the handset could not be reached. It outweighs both.
const UNREACHED_ODDS: f32 = HAUNT_ODDS + STAY_ODDS + 1.0;
/// A handset that was lost listens where it hears its relay this often, as it has measured their link.
const LISTENING_CHANCE: f32 = 0.5;
/// Three beacons have been missed.
const SILENCE_MAX: Duration = Duration::from_secs(1500);
/// A keeper is out of earshot, or down, once its silence would otherwise have this chance.
const KEEPER_SILENCE_CHANCE: f32 = 0.002;
/// When a keeper is dead, two spots can each seem the likelier from the other, and every move is told by the relays that are
/// left. So at home or at a market whose keeper is said to be gone, each move that silence has prompted doubles the silence that
/// the next one takes, so often. Under a keeper that is up, a handset that is wrong about its spot cannot be reached.
const WANDERINGS_MAX: u8 = 4;
/// Word that a relay is gone comes seldom from idle relays, and is now and then false.
const GONE_MEMORY: Duration = Duration::from_secs(9000);
const HAILS: [SpreadingFactor; 5] = [Sf7, Sf7, Sf8, Sf9, Sf10];
const HAIL_PAUSE_FIRST: Duration = Duration::from_secs(20);
/// Long enough to be sure of the new place.
const TELL_DELAY: Duration = Duration::from_secs(8);
/// A word is dated to sixteen seconds, and relays must be able to tell which of two is the later.
const TELL_GAP: Duration = Duration::from_secs(20);
/// That gap doubles with each move that follows another closely, so often. Nobody travels like that, but a handset that
/// cannot tell two places apart would fill the relays with word of its moves.
const TELL_DOUBLINGS_MAX: u8 = 7;
/// A handset that stays away tells its home again, in case those relays have restarted or been told a lie: after the first
/// of these if the relays in earshot are idle, and after the second in any case.
const TELL_AGAIN: [Duration; 2] = [Duration::from_secs(3000), Duration::from_secs(4 * 3600)];

/// A handset that is back within this, having left on a relay's word, never left: the survey is wrong about that link.
const FLAP: Duration = Duration::from_secs(900);
/// But it is not this far out, and no hills make a frame this much louder than its distance on the map suggests.
const QUIRK_MAX_DB: f32 = 24.0;
const QUIRKS_MAX: usize = 16;

/// How a relay was heard at a spot, where the survey says otherwise.
#[derive(Clone, Copy)]
struct Quirk {
    spot: SiteId,
    relay: SiteId,
    snr_db: f32,
}

struct Clue {
    who: Who,
    site: SiteId,
    snr_db: f32,
    at: Time,
}

/// No relay answers, so the handset calls for any that can hear it.
#[derive(Clone, Copy)]
struct Search {
    hails: usize,
    next: Time,
    /// The last hail's spreading factor, and how long its answer may take.
    listening: Option<(SpreadingFactor, Time)>,
}

pub struct Locator {
    place: Place,
    pub home: Place,
    /// Frames that do not fit `place`.
    clues: VecDeque<Clue>,
    /// The latest first. Without them, one bad figure in the survey moves a whole spot's handsets to and fro all day.
    quirks: VecDeque<Quirk>,
    /// What made it leave each of its last places, and when.
    departures: VecDeque<(Quirk, Time)>,
    relay_heard: Time,
    /// When each relay was last heard.
    relays_heard: BTreeMap<SiteId, Time>,
    /// When the keeper of `place`, or a relay that does its work, was last heard or could not have been.
    keeper_heard: Time,
    /// How often a keeper's silence has made it move since it last heard its own at home.
    wanderings: u8,
    /// When relays last said that the keeper of `place` is gone.
    keeper_said_gone: Option<Time>,
    /// When a hail was last answered.
    found: Time,
    misses: u8,
    search: Option<Search>,
    /// Where the network thinks it is, and when to put that right.
    told: Place,
    told_at: Time,
    moved_at: Time,
    tell_doublings: u8,
    tell_at: Option<Time>,
    is_away_untold: bool,
    /// Whether a market was on when a relay was last heard.
    was_market_on: bool,
}

impl Locator {
    pub fn new(home: Place, now: Time) -> Self {
        let clues = VecDeque::new();
        Self {
            place: home,
            home,
            clues,
            quirks: VecDeque::new(),
            departures: VecDeque::new(),
            relay_heard: now,
            relays_heard: BTreeMap::new(),
            keeper_heard: now,
            wanderings: 0,
            keeper_said_gone: None,
            found: Time::ZERO,
            misses: 0,
            search: None,
            told: home,
            told_at: Time::ZERO,
            moved_at: now,
            tell_doublings: 0,
            tell_at: None,
            is_away_untold: false,
            was_market_on: false,
        }
    }

    pub fn place(&self) -> Place {
        self.place
    }

    pub fn listening_sf(&self, clock: &Clock, now: Time) -> SpreadingFactor {
        match self.search.and_then(|search| search.listening) {
            Some((sf, until)) if now < until => sf,
            _ if peek::is_on(clock.date_last_heard(now)) => Sf7,
            _ => self.place.sf,
        }
    }

    /// A neighbour who is heard as from their home may be there, whatever they say. Otherwise a few who are wrong about their
    /// place would take their whole village with them.
    pub fn is_surprising(&self, atlas: &Atlas, who: Who, site: SiteId, snr_db: f32) -> bool {
        let here = self.place.spot;
        let fits = |site| self.off_db(atlas, site, here, snr_db) <= SURPRISE_DB;
        let is_heard_from_home = || {
            let Who::Pocket(Pocket::Handset(id)) = who else { return false };
            let home = atlas.home(id).spot;
            here == self.home.spot && atlas.link(home, here).is_some() && fits(home)
        };
        site != here && !fits(site) && !is_heard_from_home()
    }

    fn off_db(&self, atlas: &Atlas, site: SiteId, spot: SiteId, snr_db: f32) -> f32 {
        let quirks = self.quirks.iter().filter(|it| (it.spot, it.relay) == (spot, site));
        quirks.map(|it| (snr_db - it.snr_db).abs()).fold(atlas.off_db(site, spot, snr_db), f32::min)
    }

    /// It has just left `left`, on hearing this frame.
    fn note_move(&mut self, atlas: &Atlas, now: Time, left: SiteId, site: SiteId, snr_db: f32) {
        self.departures.retain(|&(_, at)| now.since(at) < FLAP);
        if let Some(place) = self.departures.iter().position(|(it, _)| it.spot == self.place.spot) {
            self.quirks.truncate(QUIRKS_MAX - 1);
            self.quirks.push_front(self.departures[place].0);
            self.departures.clear();
        } else if atlas.relay_at(site).is_some()
            && (SURPRISE_DB..QUIRK_MAX_DB).contains(&atlas.off_db(site, left, snr_db))
            && snr_db < estimate_snr_db(atlas.charter().survey.km(site, left), 1) + QUIRK_MAX_DB
        {
            self.departures.truncate(CLUES_MAX - 1);
            self.departures.push_front((Quirk { spot: left, relay: site, snr_db }, now));
        }
    }

    /// A frame from another handset fits where this one thinks it is.
    pub fn reassure(&mut self) {
        self.clues.pop_front();
    }

    /// There is no need to hail in a crowd, and a crowd that hailed would drown the answer.
    pub fn call_off_search(&mut self, now: Time) {
        self.keeper_heard = now;
        if self.search.take().is_some() {
            (self.misses, self.relay_heard) = (0, now);
        }
    }

    /// Takes in a sealed frame. Whether there is anything new to do.
    pub fn heard(&mut self, core: &Core, now: Time, who: Who, site: SiteId, snr_db: f32) -> bool {
        let (atlas, before, is_relay) = (&*core.atlas, self.place, matches!(who, Who::Relay(_)));
        let was_lost = is_relay && self.awaits_answer(now);
        if was_lost {
            (self.search, self.misses, self.found) = (None, 0, now);
        } else if is_relay && self.misses < MISSES_TO_BE_LOST {
            self.search = None;
        }
        if atlas.keeper(self.place.spot).is_some_and(|keeper| site == keeper.into()) {
            self.keeper_heard = now;
            if self.place.spot == self.home.spot {
                self.wanderings = 0;
            }
        }
        if atlas.keeper(self.place.spot).is_some_and(|keeper| core.neighbours.outages.is_gone(now, keeper)) {
            self.keeper_said_gone = Some(now);
        }
        if is_relay {
            self.follow_market(core, now, site, snr_db);
        }
        let is_unkept = is_relay && self.is_unkept(atlas, now);
        if was_lost || is_unkept || self.is_surprising(atlas, who, site, snr_db) {
            self.clues.retain(|clue| clue.who != who && now.since(clue.at) < CLUE_LIFE);
            self.clues.push_front(Clue { who, site, snr_db, at: now });
            self.clues.truncate(CLUES_MAX);
            if is_relay || self.clues.len() >= HANDSETS_TO_BELIEVE {
                self.think_again(atlas, now, site, was_lost, is_unkept);
            }
        } else if is_relay {
            self.clues.clear();
        }
        if is_relay {
            self.relay_heard = now;
            self.relays_heard.insert(site, now);
            if self.place.spot != before.spot && !atlas.markets.contains(&self.place.spot) {
                // It may be wrong about its new spot, and goes on listening so as to hear the relay that has moved it.
                let enough = SpreadingFactor::ALL.into_iter().find(|sf| snr_db > sf.snr_floor_db());
                self.place.sf = self.place.sf.max(enough.unwrap_or(Sf10).min(before.sf));
            }
            self.choose_sf(core, now, site, snr_db, was_lost);
        }
        if self.place.spot != before.spot {
            self.note_move(atlas, now, before.spot, site, snr_db);
            (self.keeper_heard, self.keeper_said_gone) = (now, None);
            self.wanderings = (self.wanderings + u8::from(is_unkept)).min(WANDERINGS_MAX);
        }
        if self.place != before {
            let is_close = now.since(core::mem::replace(&mut self.moved_at, now)) < FLAP;
            self.tell_doublings =
                if is_close { (self.tell_doublings + 1).min(TELL_DOUBLINGS_MAX) } else { 0 };
            self.tell_soon(now);
        }
        was_lost || self.place != before
    }

    /// Near a market, home may sound so like the square that nothing tells a shopper of their return. So once the market is over,
    /// a frame that fits home is enough.
    fn follow_market(&mut self, core: &Core, now: Time, relay: SiteId, snr_db: f32) {
        let (atlas, is_on) = (&*core.atlas, core.jams.is_market_on(now));
        let has_closed = core::mem::replace(&mut self.was_market_on, is_on) && !is_on;
        if has_closed
            && atlas.markets.contains(&self.place.spot)
            && atlas.link(relay, self.home.spot).is_some()
            && self.off_db(atlas, relay, self.home.spot, snr_db) <= SURPRISE_DB
        {
            self.place = self.home;
            self.clues.clear();
        }
    }

    /// Pieces for a spot end at its keeper. So a handset need not be right about its spot, but it must hear that
    /// relay, however well all the others that it hears may fit.
    fn is_unkept(&self, atlas: &Atlas, now: Time) -> bool {
        let is_explained = self.keeper_said_gone.is_some_and(|at| now.since(at) < GONE_MEMORY);
        let doublings =
            if is_explained && self.is_haunt(atlas, self.place.spot) { self.wanderings } else { 0 };
        let silence = now.since(self.keeper_heard) / (1 << doublings);
        silence >= SILENCE_MAX
            && atlas.keeper(self.place.spot).is_some_and(|keeper| {
                let missed = 1.0 - atlas.chance(keeper, self.place.spot, self.place.sf).clamp(0.5, 0.9);
                libm::powf(missed, 3.0 * silence.div_duration_f32(SILENCE_MAX)) < KEEPER_SILENCE_CHANCE
            })
    }

    fn is_haunt(&self, atlas: &Atlas, spot: SiteId) -> bool {
        spot == self.home.spot || atlas.markets.contains(&spot)
    }

    /// With the relay of its spot gone, or far fainter than surveyed, a handset listens at whatever the one that answered needs.
    /// It may be wrong about its spot, so it never turns to a spreading factor at which it would have missed this very frame.
    fn choose_sf(&mut self, core: &Core, now: Time, relay: SiteId, snr_db: f32, was_lost: bool) {
        let atlas = &*core.atlas;
        let usual = atlas.place(self.place.spot).sf;
        if (was_lost || self.place.sf != usual) && !atlas.markets.contains(&self.place.spot) {
            let is_keeper = atlas.keeper(self.place.spot).is_some_and(|keeper| relay == keeper.into());
            let link = atlas.link(relay, self.place.spot);
            let loss_db = link.map_or(0.0, |link| core.neighbours.loss_db(atlas, RelayId(relay.0), link));
            let chance = |sf, loss_db| link.map_or(0.0, |link| atlas.chance_over(link, sf, loss_db));
            // The relays' routes go by the survey, so that must allow the link too.
            let is_good = |sf| chance(sf, 0.0) >= LISTENING_CHANCE && chance(sf, loss_db.min(0.0)) >= 0.75;
            let enough = |&sf: &SpreadingFactor| {
                sf >= usual
                    && snr_db > sf.snr_floor_db()
                    && (is_keeper || is_good(sf))
                    && chance(sf, loss_db) >= LISTENING_CHANCE
            };
            let unlisted = || core.neighbours.unlisted.sf_to(now, RelayId(relay.0)).map(|sf| sf.max(usual));
            let needed = SpreadingFactor::ALL.into_iter().find(enough).or_else(unlisted).unwrap_or(Sf10);
            self.place.sf = if was_lost { needed } else { needed.min(self.place.sf) };
        }
    }

    fn think_again(&mut self, atlas: &Atlas, now: Time, latest: SiteId, was_lost: bool, is_unkept: bool) {
        // The relays that this handset counted on have failed it, and this one has not.
        let kept_odds = if was_lost && !is_unkept { UNREACHED_ODDS } else { 0.5 };
        // Pieces for a spot end at its loudest relay that is up. So each that is louder there than this one, and
        // has long been silent, must be down, or the spot is the wrong one.
        let is_silent = |relay| self.relays_heard.get(&relay).is_none_or(|&at| now.since(at) >= SILENCE_MAX);
        let unheard = |spot: SiteId| {
            let links = atlas.relay_links(spot);
            let heard_db = links.iter().find(|it| it.to == latest).map_or(f32::MIN, |it| it.snr_db);
            links.iter().filter(|it| is_unkept && it.snr_db > heard_db && is_silent(it.to)).count() as f32
        };
        // No piece would leave such a spot by the one relay that has answered.
        let is_cut_off = |spot: SiteId| was_lost && atlas.link(spot, latest).is_none();
        let is_haunt = |spot| self.is_haunt(atlas, spot);
        let is_quiet_day = !(self.was_market_on || was_lost || is_unkept);
        let odds = |spot: SiteId| {
            let fit = self.clues.iter().map(|clue| {
                let off_db = self.off_db(atlas, clue.site, spot, clue.snr_db);
                -(off_db / SPREAD_DB * off_db / SPREAD_DB / 2.0).min(14.0)
            });
            // Among spots that fit alike, one that this relay keeps is sure to be reached.
            let is_kept = atlas.keeper(spot).is_some_and(|keeper| latest == keeper.into());
            let priors = [
                (is_haunt(spot), HAUNT_ODDS),
                (spot == self.place.spot, STAY_ODDS),
                (spot == self.home.spot && is_quiet_day, QUIET_DAY_ODDS),
                (is_kept, kept_odds),
            ];
            fit.sum::<f32>() + priors.iter().filter(|prior| prior.0).map(|prior| prior.1).sum::<f32>()
                - UNREACHED_ODDS * (unheard(spot) + f32::from(u8::from(is_cut_off(spot))))
        };
        // A survey has no links between villages. So the word of other handsets can only take it home, or to a market that they are at.
        let spots =
            atlas.links(latest).iter().map(|link| link.to).filter(|&site| match atlas.relay_at(latest) {
                Some(_) => atlas.relay_at(site).is_none(),
                None => site == self.home.spot || site == latest && is_haunt(site),
            });
        let likeliest = spots.map(|spot| (spot, odds(spot))).max_by(|a, b| a.1.total_cmp(&b.1));
        if let Some((spot, _)) = likeliest.filter(|&(_, best)| best > odds(self.place.spot)) {
            self.place = atlas.place(spot);
            self.clues.clear();
        }
    }

    /// A relay was heard to make a last hop to this spot. If that is the handset's, pieces for it end in earshot, and the
    /// silence of the keeper that the survey names is no reason to move.
    pub fn hear_last_hop(&mut self, now: Time, spot: SiteId) {
        if spot == self.place.spot {
            self.keeper_heard = now;
        }
    }

    pub fn acked(&mut self) {
        (self.misses, self.search) = (0, None);
    }

    /// A relay did not ack.
    pub fn missed(&mut self, now: Time) {
        self.misses = self.misses.saturating_add(1);
        if self.misses >= MISSES_TO_BE_LOST {
            self.lose_way(now.max(self.found + SEARCH_GAP));
        }
    }

    pub fn lose_way(&mut self, now: Time) {
        self.search.get_or_insert(Search { hails: 0, next: now, listening: None });
    }

    pub fn hail_due(&self, now: Time) -> Option<SpreadingFactor> {
        self.search.filter(|search| search.next <= now).map(|search| HAILS[search.hails % HAILS.len()])
    }

    pub fn awaits_answer(&self, now: Time) -> bool {
        self.search.and_then(|search| search.listening).is_some_and(|(_, until)| now < until)
    }

    pub fn hailed(&mut self, core: &mut Core, now: Time, sf: SpreadingFactor) {
        let Some(search) = &mut self.search else { return };
        for link in core.atlas.relay_links(self.place.spot).iter().filter(|_| search.hails % HAILS.len() >= 2)
        {
            // Any that heard the hails at SF7 would have answered.
            core.neighbours.missed(now, RelayId(link.to.0), core.atlas.chance_over(link, Sf7, 0.0));
        }
        let until = now + Duration::from_millis(1200) + sf.time_on_air(16) * 2;
        search.hails += 1;
        let rounds = (search.hails / HAILS.len()).min(6);
        let pause = if search.hails % HAILS.len() == 0 {
            HAIL_PAUSE_FIRST * (1 << rounds) / 2
        } else {
            Duration::ZERO
        };
        (search.listening, search.next) = (Some((sf, until)), until + pause + core.jitter(pause));
    }

    /// Leaves the network to think that the handset is where it was. If it goes back there, it has nothing to tell.
    pub fn put_off_word(&mut self, now: Time) {
        if self.tell_at.is_some_and(|at| at <= now) {
            (self.tell_at, self.is_away_untold) = (Some(now + CLUE_LIFE), true);
        }
    }

    pub fn tell_soon(&mut self, now: Time) {
        self.tell_at = Some((now + TELL_DELAY).max(self.told_at + TELL_GAP * (1 << self.tell_doublings)));
    }

    pub fn handle_timeout(&mut self, core: &mut Core, now: Time) {
        if self.search.is_none() && now.since(self.relay_heard) >= SILENCE_MAX {
            // Its neighbours noticed at the same time, and one answer serves them all.
            self.lose_way(now + core.jitter(Duration::from_secs(600)));
        }
    }

    /// The places whose relays must be told where this handset is.
    pub fn poll_places_to_tell(&mut self, now: Time, is_idle: impl FnOnce() -> bool) -> Vec<Place> {
        let [early, late] = self.tell_again_at().map(|at| at.is_some_and(|at| at <= now));
        if self.tell_at.take_if(|at| *at <= now).is_none() && !late && !(early && is_idle()) {
            return Vec::new();
        }
        // One that has told nothing since its start cannot know what the network thinks.
        if core::mem::take(&mut self.is_away_untold) && self.told == self.place && self.told_at > Time::ZERO {
            return Vec::new();
        }
        self.told_at = now;
        let left = core::mem::replace(&mut self.told, self.place);
        match (left.spot == self.place.spot || left.spot == self.home.spot, self.place.spot == self.home.spot)
        {
            (true, true) => [self.place].into(),
            (true, false) => [self.home].into(),
            // The relays at home hear it for themselves.
            (false, true) => [left].into(),
            (false, false) => [self.home, left].into(),
        }
    }

    fn tell_again_at(&self) -> [Option<Time>; 2] {
        TELL_AGAIN.map(|gap| (self.told != self.home && self.tell_at.is_none()).then_some(self.told_at + gap))
    }

    pub fn next_change(&self, clock: &Clock, now: Time) -> Option<Time> {
        let peek = (self.place.sf != Sf7).then(|| now + peek::until_change(clock.date_last_heard(now)));
        let search = self.search.map_or(self.relay_heard + SILENCE_MAX, |search| search.next);
        let answer = self.search.and_then(|search| search.listening).map(|(_, until)| until);
        [peek, Some(search), answer, self.tell_at]
            .into_iter()
            .chain(self.tell_again_at())
            .flatten()
            .filter(|&at| at > now)
            .min()
    }
}
