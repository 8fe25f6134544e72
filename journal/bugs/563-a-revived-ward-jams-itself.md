# 563. A revived ward never got its payments back once four payers were waiting
**State:** fixed.

**Who found it.** A model, testing the keepers' guide on real processes. After a day none of four payments had ended, with every payee in reach, and the guide then says to give the missing ones up.

**Cause.** Each stuck payer tried again every two or three minutes, which kept the relays queueing. A witness named no missing number while they were.

**Fix.** It holds that back only in a market's rush, and sends it at the pace of payments. A payer who is told among queueing relays waits four minutes before its next try, and twice as long each time, up to two hours.

**Test.** `and_does_so_among_queueing_relays_which_a_stuck_payer_spares` failed first. The finder's script was run again on real processes: all twelve payers, with four missed payments each, had paid within an hour.

**Cost.** The word is not authenticated. Among queueing relays a forger, or a seat that lags, can so delay a payment that has already had to be tried again.
