#!/usr/bin/env python3
"""Prints the lines that the text model is trained on (see README.md here).

Usage: prepare.py DATASET.json [--plain]

Chat typed on keyboards is tidier than texts typed with thumbs, so most lines are restyled at random.
"""

import json
import random
import re
import sys
from pathlib import Path

HERE = Path(__file__).parent
EVERYDAY_SHARE = 0.2
FACES = [":)", ":)", ":-)", ":D", ":P", ":p", ":(", ";)", "=)", "(:", ":/", "^^", "<3", "xD", "x", "haha", "Haha", "lol"]
rng = random.Random(1)


def read_short_forms():
    entries = re.split(r"[;\n]", (HERE / "short-forms.txt").read_text().strip())
    return {word: forms.split(",") for word, forms in (entry.split("=") for entry in entries)}


def read_grammar():
    rules = (line.split(" = ") for line in (HERE / "everyday.txt").read_text().splitlines())
    return {name: choices.split("|") for name, choices in rules}


SHORT_FORMS, GRAMMAR = read_short_forms(), read_grammar()
RULE = re.compile("|".join(re.escape(name) for name in sorted(GRAMMAR, key=len, reverse=True)))


def everyday(pattern="$text"):
    return RULE.sub(lambda rule: everyday(rng.choice(GRAMMAR[rule[0]])), pattern)


def stranger(word):
    """A word that no list holds: a name, a local word, a slip."""
    place, dice = rng.randrange(len(word)), rng.random()
    if dice < 0.5:
        onsets = [*"bcdfghjkllmmnprsstwyz", "ch", "sh", ""]
        vowels, codas = [*"aaaeeiioou", "ai", "ee", "ia", "ao"], [*"nnrhmkt", "ng", *[""] * 8]
        return "".join(rng.choice(part) for _ in range(rng.choice((1, 1, 2, 2, 3))) for part in (onsets, vowels, codas))
    if dice < 0.7:
        return word[0] + re.sub("[aeiou]", "", word[1:])
    if dice < 0.8:
        return word[:max(place, 3)]
    if dice < 0.9:
        return word + word[-1] * rng.randint(1, 3)
    return word[:place] + word[place + 1:]


def restyle(line):
    brevity, oddness = rng.choice((0, 0.1, 0.3, 0.6)), rng.choice((0, 0.03, 0.08, 0.25))

    def respell(match):
        word = match[0]
        if word.lower() in SHORT_FORMS and rng.random() < (2 * brevity if word.lower() == "you" else brevity):
            new = rng.choice(SHORT_FORMS[word.lower()])
        elif rng.random() < oddness:
            new = stranger(word)
        else:
            return word
        return new.capitalize() if word[0].isupper() else new

    line = re.sub("[A-Za-z']+", respell, line.replace("’", "'") if rng.random() < 0.9 else line)
    if rng.random() < 0.3:
        line = re.sub(r"\b(the|a|is|are|am|do|to|it) ", lambda match: rng.choice(("", match[0])), line)
    if rng.random() < 0.3:
        line = line.replace("'", "")
    if rng.random() < 0.3:
        stop = rng.choice(("...", "...", "..", "..", "....", "!"))
        line = re.sub(r"[.,]+(?= |$)|(?<=\w)$", stop, line)
    elif rng.random() < 0.3:
        line = line.rstrip(".")
    if rng.random() < 0.12:
        line = re.sub(r"(?<=[.,?!]) ", "", line)
    if rng.random() < 0.15:
        line += rng.choice(("", " ", " ")) + rng.choice(FACES)
    if rng.random() < 0.15:
        line = re.sub(" ", lambda _: "" if rng.random() < 0.05 else " ", line)
    dice = rng.random()
    if dice < 0.015:
        return line.upper()
    if dice < 0.15:
        return line.lower()
    if dice < 0.5:
        line = line.lower()
    return re.sub(r"(^|[.?!] )[a-z]", lambda match: match[0].upper(), line)


def main():
    chats = json.loads(Path(sys.argv[1]).read_text()).values()
    lines = [" ".join(said["text"].split()) for chat in chats for turn in chat["messages"] for said in turn]
    # Long lines are essays, and teach little about texts.
    lines = [line for line in lines if line and len(line.encode()) < min(40 + rng.expovariate(1 / 100), 900)]
    if "--plain" not in sys.argv:
        lines = lines * 3
        lines += [everyday() for _ in range(round(EVERYDAY_SHARE * len(lines)))]
        lines = [restyle(line) if rng.random() < 0.85 else line for line in lines]
    rng.shuffle(lines)
    print("\n".join(lines))


if __name__ == "__main__":
    main()
