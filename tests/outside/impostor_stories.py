"""Stories of a member who cheats. A charter that gives them another's place does what altered firmware would.

The program then signs, seals and opens in that member's name, with the only keys that the cheat has. Accomplices have the same
charter, which shows that nothing but the keys stands in the way.
"""

import struct

from stories import UNFINISHED, enacts, pays, story
from valley import HOUR, PIN, together

# A member's signing key, uncompressed, and the key for texts that follows it.
KEYS_BYTES, FINGERPRINT_BYTES = 192 + 32, 32
IV = [0x6A09E667, 0xBB67AE85, 0x3C6EF372, 0xA54FF53A, 0x510E527F, 0x9B05688C, 0x1F83D9AB, 0x5BE0CD19]
LANES = [(0, 4, 8, 12), (1, 5, 9, 13), (2, 6, 10, 14), (3, 7, 11, 15), (0, 5, 10, 15), (1, 6, 11, 12), (2, 7, 8, 13), (3, 4, 9, 14)]
SHUFFLE = [2, 6, 3, 10, 7, 0, 4, 13, 1, 11, 12, 5, 9, 14, 15, 8]
CHUNK_START, CHUNK_END, PARENT, ROOT = 1, 2, 4, 8


def compress(chain, block, counter, flags):
    state, words = [*chain, *IV[:4], counter, 0, len(block), flags], struct.unpack("<16I", block.ljust(64, b"\0"))
    for _ in range(7):
        for place, word in enumerate(words):
            a, b, c, d = LANES[place // 2]
            for total, added, mixed, bits in (a, b, d, (16, 8)[place % 2]), (c, d, b, (12, 7)[place % 2]):
                state[total] = (state[total] + state[added] + word * (total == a)) % 2**32
                state[mixed] = (state[mixed] ^ state[total]) * (2**32 + 1) >> bits & 2**32 - 1
        words = [words[place] for place in SHUFFLE]
    return [low ^ high for low, high in zip(state, state[8:])]


def blake3(data, first_chunk=0, root=ROOT):
    """A charter ends with this hash, which Python lacks."""
    if len(data) > 1024:
        left = 1 << (len(data) - 1).bit_length() - 1
        chain = compress(IV, blake3(data[:left], first_chunk, 0) + blake3(data[left:], first_chunk + left // 1024, 0), 0, PARENT | root)
    else:
        chain = IV
        for at in range(0, len(data), 64):
            chain = compress(chain, data[at:at + 64], first_chunk, CHUNK_START * (at == 0) | (CHUNK_END | root) * (at + 64 >= len(data)))
    return struct.pack("<8I", *chain)


def swap_keys(valley, *names):
    charter = bytearray((valley.founded / "blank-handset" / "charter.bin").read_bytes()[:-32])
    founders = [it for it in valley.directory["members"] if it["name"] in valley.words]
    members = [(place, it["key"]) for place, it in enumerate(founders) if it["name"] in names]
    # But for its flags, a compressed key is the first half of the whole one.
    keys = [charter.index(bytes.fromhex(key)[1:]) - 1 for _, key in members]
    # The currency's name is followed by a count, and by each member's number with the fingerprint of their words.
    first = charter.rindex(b"\1H" + bytes([len(founders), 0])) + 4
    for starts, size in (keys, KEYS_BYTES), ([first + place * (1 + FINGERPRINT_BYTES) for place, _ in members], FINGERPRINT_BYTES):
        one, other = (slice(start, start + size) for start in starts)
        charter[one], charter[other] = charter[other], charter[one]
    return bytes(charter) + blake3(bytes(charter))


def is_given(node, charter):
    with node.talking:
        node.kill()
        (node.folder / "charter.bin").write_bytes(charter)
        node.start()


def tries_to_move(valley, promise, spare, cheat, victim):
    """Leaves `spare` blank, with a charter by which the cheat's words are the victim's."""
    spare.start_blank()
    is_given(spare, swap_keys(valley, cheat, victim))
    slip = spare.aside("/v1/recovery/move", {"words": valley.words[cheat]})["slip"]
    valley.stage("the desk is ready", lambda: valley.desk.insist("GET", "/v1/steward")["ready"])
    status, _ = valley.desk.call("POST", "/v1/steward/move", {"proof": slip}, {"Harrow-Session": valley.desk.session("sam")})
    valley.expect(promise, f"{cheat}'s words move {victim}'s account", status, 422)


@story
def steward_poses_as_a_member(valley, sam, ann, bob, cat, spare):
    """Cat and two relays are in league with the steward, and later all seven relays. Ann is away, and Bob is honest."""
    def writes(handset, sender, recipient):
        handset.aside("/v1/texts", {"id": next(valley.ids), "recipient": recipient, "body": f"from {sender} to {recipient}"}, sender)

    def bodies(handset, member):
        return [text["body"] for text in handset.aside("/v1/inbox", member=member)]

    def notes():
        return {line["with"]: line["note"] for line in spare.aside("/v1/statement", member="ann")["lines"] if line["amount"] > 0}

    pays(valley, ann, "bob", 100)
    tries_to_move(valley, "W10", spare, "sam", "ann")
    ann.kill(), sam.kill()
    with cat.talking:
        cat.members = []
    charter, relays = swap_keys(valley, "sam", "ann"), list(valley.relays.values())
    together(lambda node: is_given(node, charter), [cat, relays[0], relays[2]])
    spare.aside("/v1/recovery/words", {"words": valley.words["sam"], "new_pin": PIN}), spare.aside("/v1/recovery/finish", b"")
    valley.stage("the impostor has started", lambda: spare.aside("/v1/status"))
    spare.aside("/v1/payments", {"id": next(valley.ids), "payee": "cat", "amount": 500}, "ann")
    valley.expect("W10", "the steward spends for ann, with two relays", valley.wait_for(lambda: cat.aside("/v1/takings", member="cat"), 3), False)

    together(lambda relay: is_given(relay, charter), relays)
    spare.restart()
    writes(spare, "ann", "bob"), writes(spare, "ann", "cat"), writes(cat, "cat", "ann")
    text, payment = bob.text("ann", "for ann alone"), bob.pay("ann", 600, note="for ann alone")
    cat.aside("/v1/payments", {"id": next(valley.ids), "payee": "ann", "amount": 700, "note": "in league"}, "cat")
    valley.stage("the accomplices are taken in", lambda: bodies(cat, "cat") and bodies(spare, "ann") and "in league" in notes().get("cat", ""))
    valley.stage("the impostor holds bob's payment", lambda: "bob" in notes())
    valley.sleep(2 * HOUR)
    for promise in "T7", "W10":
        valley.expect(promise, "the impostor reads", bodies(spare, "ann"), ["from cat to ann"])
    valley.expect("T7", "bob takes a forged text", bodies(bob, "bob"), [])
    valley.expect("T7", "bob takes a forged ack", bob.find("texts", id=text)["delivered"], False)
    valley.expect("T8", "the impostor reads bob's note", "for ann alone" in notes()["bob"], False)
    valley.expect("M1", "bob takes a forged receipt", bob.find("payments", id=payment)["state"], "pending")
    return UNFINISHED


@story
def thief_has_a_handset(valley, sam, ann, spare):
    """Bob has taken Ann's, and leaves a payment with four votes. To split the votes he would need altered firmware."""
    pays(valley, ann, "cat", 100)
    tries_to_move(valley, "W13", spare, "bob", "ann")
    away = list(valley.relays.values())[4:]
    together(lambda relay: relay.pause(), away)
    ann.pay("bob", 1100)
    valley.sleep(900)
    ann.kill()
    together(lambda relay: relay.resume(), away)
    spare.start_blank()
    enacts(valley, sam.amend("move", proof=spare.aside("/v1/recovery/move", {"words": valley.words["ann"]})["slip"]))
    spare.kill()
    spare.recover(members=["ann"], charter=sam.insist("GET", "/v1/charter", raw=True))
    id = spare.pay("cat", 1200)
    valley.expect("W13", "the owner pays under a new key", valley.wait_for(lambda: spare.find("payments", id=id, state="completed"), 6))
