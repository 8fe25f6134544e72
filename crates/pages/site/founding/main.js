// Founding an exchange, in the order of the tabs. Every change is saved in the exchange's folder at once.

import { run } from "../shared/shell.js";
import { check } from "./check.js";
import { account, found } from "./found.js";
import { member, members } from "./members.js";
import { places } from "./places.js";
import { refreshPlan } from "./plan.js";
import { rehearsal } from "./rehearsal.js";
import { terms } from "./terms.js";

const TABS = [
  { view: "terms", label: "Terms", icon: "M6 3h12v18H6zM9 8h6M9 12h6M9 16h3" },
  { view: "map", label: "Map", icon: "M3 6l6-2 6 2 6-2v14l-6 2-6-2-6 2zM9 4v14M15 6v14" },
  { view: "members", label: "Members", icon: "M12 11a4 4 0 1 0 0-8 4 4 0 0 0 0 8M4 21a8 7 0 0 1 16 0" },
  { view: "check", label: "Check", icon: "M5 3h14v18H5zM9 12l2 3 4-6" },
  { view: "found", label: "Found", icon: "M6 21V4h12l-3 4 3 4H6" },
];

run({ views: { terms, map: places, members, member, check, found, account, rehearsal }, tabs: TABS, refresh: refreshPlan });
