"""The breaches that the documents own up to, most of them in docs/known-issues.md. Any other is new.

Each is tied to the plays that stage it, and to the very case, so that it excuses as little else as can be.
"""

import re

# Patterns for the whole of the play's name, the promise, and the breach's text.
KNOWN: list[tuple[str, str, str]] = []


def is_known(play, promise, breach):
    return any(all(map(re.fullmatch, patterns, (play, promise, breach))) for patterns in KNOWN)
