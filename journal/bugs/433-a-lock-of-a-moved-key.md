# 433. After a move, a wiped witness was said to wake without a lock that three peers hold
**State:** not found. An old note, K5, called it not mended.

A witness asks all six peers if one or two list an overtaken order, and a wiped one now always does.
`after_a_move_a_wiped_witness_takes_up_a_vote_whichever_three_peers_hold_it` tries all twenty cases. It was not seen to fail.
