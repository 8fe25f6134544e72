// A handset is blank, locked, open or not paired with this phone, and each has its own views.
// It reloads to go from one to another, so nothing that one member saw is left in the page for the next.

import { LOCKED, UNPAIRED, get, post } from "../shared/api.js";
import { h, sentence, theirs } from "../shared/dom.js";
import { unsealDrafts } from "../shared/drafts.js";
import { rich, t } from "../shared/phrases.js";
import { rest, run, wake } from "../shared/shell.js";
import { bill, bills } from "./bills.js";
import { blank } from "./blank.js";
import { consent } from "./consent.js";
import { door, lock, lockWhenIdle, wasLeft } from "./door.js";
import { gather, group, groups, village } from "./groups.js";
import { guestHome, guestMore } from "./guest.js";
import { home } from "./home.js";
import { householdViews } from "./household.js";
import { ZONE, me, nameToday } from "./me.js";
import { meanings } from "./meanings.js";
import { admit, more, pin } from "./more.js";
import { fetchNews, fetchTakings, showNews } from "./news.js";
import { notices } from "./notices.js";
import { offers, posting } from "./offers.js";
import { confirm, pay } from "./pay.js";
import { payment } from "./payment.js";
import { elsewhere, invite, phones, scannedCode, unpair, unpaired } from "./phones.js";
import { receipt, refund } from "./receipt.js";
import { lost, recovering } from "./recovery.js";
import { ask, code, sale } from "./sale.js";
import { shelves } from "./shelf.js";
import { order, standing } from "./standing.js";
import { statement } from "./statement.js";
import { chat, texts, tidy, write } from "./texts.js";
import { till } from "./till.js";
import { upgrade } from "./upgrade.js";
import { keepAlarm, urgent, wardens } from "./urgent.js";
import { wages } from "./wages.js";

/** Some things change without a notice, such as why a payment is pending. */
const NEWS_WAIT_S = 2;
/** In a rush there is always news, and this keeps the redrawing to a few times a second. */
const BREATH_MS = 200;

const TABS = [
  { view: "home", label: t`Home`, icon: "M3 11l9-8 9 8M5 10v10h5v-6h4v6h5V10" },
  { view: "texts", label: t`Texts`, icon: "M4 5h16v11H10l-6 4z" },
  { view: "pay", label: t`Pay`, icon: "M3 6h18v12H3zM3 10h18M7 14.5h3" },
  { view: "till", label: t`Till`, icon: "M3 9l2-5h14l2 5zM5 9v11h14V9M9 20v-6h6v6" },
  { view: "more", label: t`More`, icon: "M4 6h16M4 12h16M4 18h16" },
];

let fetchedNotice;

async function refresh() {
  if (wasLeft()) return fetchTakings();
  me.account = await get("/v1/account");
  if (me.account.last_notice !== fetchedNotice) await fetchNews();
  fetchedNotice = me.account.last_notice;
  showNews();
}

async function pause(signal) {
  if (wasLeft()) return rest(signal);
  await rest(signal, BREATH_MS);
  await get("/v1/feed", { after: me.account.last_notice, wait_s: NEWS_WAIT_S }, signal);
}

async function onRefusal({ status }) {
  if (status !== LOCKED && status !== UNPAIRED) return;
  // The handset may be the first to find that the page has been left.
  if (me.hasPin && (await get("/v1/till", { limit: 0 }).catch(() => null))) {
    sessionStorage.wasLeft = true;
    return wake();
  }
  sessionStorage.clear();
  sessionStorage.shown = me.name;
  location.reload();
}

/** The member whose pages open with no PIN, if any do. */
const openTo = ({ sells_for, members = [] }) => sells_for ?? (members.length === 1 && !members[0].has_pin ? members[0].member : null);

/** All handsets have one address, so a tab that reloads may find another's. */
async function isAnothers(reached) {
  const { shown } = sessionStorage;
  return Boolean(shown && reached) && reached !== shown && reached !== await nameToday(shown);
}

async function start() {
  addEventListener("hashchange", () => scannedCode() && location.reload());
  if (scannedCode()) return run({ views: { unpaired } });
  delete sessionStorage.seller;
  const household = await get("/v1/household");
  const reached = openTo(household);
  if (await isAnothers(reached)) {
    const hasMovedOn = async () => openTo(await get("/v1/household")) !== reached;
    return run({ views: { elsewhere: () => elsewhere(sessionStorage.shown, reached, hasMovedOn) } });
  }
  if (household.blank) delete sessionStorage.shown;
  if (household.blank) return run({ views: { blank: (values) => blank(household, values) } });
  if (household.sells_for) {
    Object.assign(me, { name: household.sells_for, sellsOnly: true, clock: household.clock });
    delete sessionStorage.session;
    delete sessionStorage.member;
    delete sessionStorage.draft_key;
    sessionStorage.seller = sessionStorage.shown = me.name;
    return run({ views: { till, ask, sale, code }, corner: h("span", {}, rich`For ${theirs(me.name)}`), refresh: fetchTakings, onRefusal });
  }
  if (reached) Object.assign(sessionStorage, await post("/v1/unlock"));
  const own = household.members.find(({ member }) => member === sessionStorage.member);
  keepAlarm();
  if (!own) return run({ views: { door: () => door(household), lost } });

  Object.assign(me, { name: own.member, hasPin: own.has_pin, isSharing: household.members.length > 1, clock: household.clock });
  sessionStorage.seller = sessionStorage.shown = me.name;
  if (own.has_pin && lockWhenIdle({ hasTill: true })) return;
  // The till’s day ends at this phone’s midnight. If the handset cannot note that now, the next page will tell it.
  post("/v1/zone", { zone: ZONE }).catch(() => {});
  await unsealDrafts();
  const corner = own.has_pin && h("button.small.lock", { onclick: lock }, t`Lock`);
  if (household.borrowed) {
    me.isGuest = true;
    const tabs = TABS.filter(({ view }) => ["home", "pay", "more"].includes(view));
    return run({ views: { home: guestHome, pay, confirm, payment, more: guestMore, words: householdViews.words, meanings }, tabs, corner, refresh: async () => (me.account = await get("/v1/account")), pause, onRefusal });
  }
  const views = { home, notices, statement, texts, write, chat, tidy, pay, confirm, payment, till, ask, sale, code, receipt, refund, bills, bill, standing, order, wages };
  const neighbourly = { offers, posting, groups, village, group, gather, urgent, wardens };
  return run({ views: { ...views, ...neighbourly, ...householdViews, more, consent, meanings, pin, admit, phones, invite, unpair, upgrade, lost, recovering, shelves }, tabs: TABS, corner, refresh, pause, onRefusal });
}

start().catch((error) => {
  addEventListener("hashchange", () => location.reload());
  if (error.status === UNPAIRED) return run({ views: { unpaired } });
  document.body.prepend(h("main", {}, h("div.view", {}, h("h1", {}, "Harrow"), h("p.problem", {}, sentence(error)))));
});
