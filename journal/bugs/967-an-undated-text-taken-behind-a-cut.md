# 967. A text that a replaced handset acknowledged was still lost if it had no date

**State:** fixed.

**Found by** a model, testing the fix of [964](964-texts-taken-behind-a-cut.md) on real processes.

**How it showed.** A sender's handset was switched on behind a cut, so it had no date. It wrote, the replaced handset acknowledged, and the sender's restarted. The new handset never had the text, and the sender's showed it as delivered: 4 of 4.

**Cause.** `take_back_acks` went back over texts known to be from after the takeover. So one with no date passed for an earlier one, and shielded dated texts before it too.

**Fix.** It goes back as far as the conversation's last text that is known to be from before the takeover. Texts are in the order of their writing, so that one vouches for all before it.

| not built | why |
|---|---|
| Save the bounds of an unknown date | It changes the stored format, and does nothing for texts that are already written |
| Let a dated text to another member vouch too | Only the count of arrivals orders two conversations, and for the oldest texts that count is a guess |

**Tests.** Two in `post/tests/redelivery.rs`, and a planted bug.

**Cost.** Nothing without a takeover. After one, a conversation with no text dated before it goes again whole, once for each handset's word. That includes one last used under 0.6.0. The new handset stores none twice, but shows those that only the old one had.

**Left.** The cases that 964 leaves. By reading, the old handset chooses whom to tell by its own clock (`Inbox::pairs_since`), so one that was set back or forward since may leave a sender out until that sender writes again.
