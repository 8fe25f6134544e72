"""The breaches that the documents own up to, most of them in docs/known-issues.md. Any other is new.

Each is tied to the plays that stage it, and to the very case, so that it excuses as little else as can be.
"""

import re

# Patterns for the whole of the play's name, the promise, and the breach's text.
KNOWN = [
    # Bug 38.
    (
        "texts_from_a_blank_handset_and_then_an_old_(disk|image)",
        "T3",
        r"bob stored 'first: meet me at noon', marked as unordered, after \['second: not at noon after all'\], which was written later \([^()]*\)",
    ),
]


def is_known(play, promise, breach):
    return any(all(map(re.fullmatch, patterns, (play, promise, breach))) for patterns in KNOWN)
