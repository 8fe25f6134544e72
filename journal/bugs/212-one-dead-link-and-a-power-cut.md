# 212. One dead relay and a power cut halt a ward, where that relay was the only link to another
**State:** avoided where the map allows. Otherwise no rule can mend it. See *Later*.

**How it showed.** A model, testing on real processes, in 3 runs of 3. Five relays waited for the other two for four hours.

**Cause.** Waking takes six seats in reach of each other. The swarm keeps its road connected, so it never met this.

**Not fixed.** The five see what they would if three had been put back, so no rule of waking can mend it. Three keepers' words end the wait. The founding should refuse a ward in which one relay's loss parts two seats from the rest, which was not tried.

**Test.** `a_ward_returns_from_a_power_cut_though_its_one_dead_relay…` is expected to fail.

## Later
A ward that one relay's loss would leave with under six seats together now takes the cheapest seats that it finds without such a link (`wards/weak_links.rs`). It keeps its own if the new ones would put a home behind one. Sound wards do not change.
`no_ward_hangs_on_one_relay…` fails without that. An amendment cannot make a weak link, since none moves a seat or removes a relay.

A plan with no such seats is not refused: a hamlet on a chain of seven has none, and pays well until a relay dies. `harrow plan`, the founding's page and `harrow found --now` name the relay. A ward is not split to find better seats, and an exchange that is founded already keeps its own.

Evidence that a disk is no old image was sought, and there is none. Take three images at the moment that two other seats go off, and let the three sign with the far two. Once they are put back, all five disks are those of a power cut at that moment.
The five could instead agree never to certify with both far seats, but the ward would then not outlive two dead relays.
