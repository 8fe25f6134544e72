"""Shares 2000 ports among the plays that run at once. A play that finds too few waits for another to end."""

import multiprocessing

COUNT = 2000
IS_TAKEN, CHANGE = multiprocessing.RawArray("B", COUNT), multiprocessing.Condition()


def take(count):
    """A run of ports, counted from the first. A play that needs more than there are gets them all, and runs on beyond the last."""
    free = bytes(min(count, COUNT))
    with CHANGE:
        CHANGE.wait_for(lambda: free in bytes(IS_TAKEN))
        first = bytes(IS_TAKEN).index(free)
        IS_TAKEN[first:first + len(free)] = [1] * len(free)
    return range(first, first + len(free))


def give_back(run):
    with CHANGE:
        IS_TAKEN[run.start:run.stop] = [0] * len(run)
        CHANGE.notify_all()
