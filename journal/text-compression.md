# Compressing texts

**Problem.** Texts are the largest load on the busiest relays, and a body is two thirds of a plain text's parcel and
header. Bodies are too short for a compressor to learn from, so the model has to ship with the handset: about 300 KB of flash.

**Measure.** Mean bytes for the 24,966 texts that the scenarios draw from (the NUS SMS corpus, mean 46.59 bytes). No model
was trained on it, and no word list was taken from it. It did choose among the options below, and we had read some forty of
its lines before writing the restyling rules, so take the last few tenths of a byte with salt. It is Singaporean
English, and so is a fair test of a model that meets a dialect that it has never seen.

| option | bytes | commit |
|---|---|---|
| no compression | 46.59 | 4740b78 |
| deflate | 42.33 | Python's zlib |
| deflate with 32 KB of our training lines as its dictionary | 29.44 | Python's zlib |
| logistic model on the last one and two bytes | 20.57 | 87c40cd |
| 13 hashed clues, direct weights only | 17.90 | 87c40cd |
| 13 hashed clues, a hidden layer only | 17.76 | 87c40cd |
| both | 17.65 | 87c40cd |
| both, trained on the chat as it is, without restyling or the everyday grammar | 19.64 | 87c40cd |
| both, with a hidden layer of 16 or 64 in place of 32 | 17.68, 17.67 | 87c40cd |
| both, hiding the long clues for 20% of training | 17.74 | 87c40cd |
| both, in 100 KB or in 1 MB | 18.58, 16.88 | 87c40cd |
| both, with a gentler learning rate | 17.58 | 87c40cd |
| direct weights only, rare clues filtered out | 17.35 | 82e2a07 |
| both, rare clues filtered out | 17.09 | 82e2a07 |
| **that, as shipped: whole numbers, real coder, final zeros dropped** | **16.92** | fa3a9e0 |

The models' rows before the last are information content in floating point, from the trainer at that commit. The last is
from `measure_compression`: 2.9 bits a byte, at 33 µs to compress and expand a text on one desktop core. Its expanding needs
no working memory beyond the text.

**What mattered.** The training data did, more than the model: restyling tidy chat the way thumbs type, with a fifth
as much again of everyday arrangements, won 2 bytes. No change of shape won a third of one.

**A wrong guess.** We took the gap between 290 KB and 1 MB for knowledge that did not fit. Most of it was noise: a clue
that training never met still hashed to somebody's weights. Spending 30 KB on a filter of familiar clues got back most of
the gap. Dropout, meant to cure the same thing, made it worse.

**Our own coder.** Range coders such as `constriction`'s end on whole words. Ours is about 100 lines, and ends on the
shortest fraction, which the seal then packs against the header to the bit. We did not build the other to compare.

## Other languages

The built-in model gives other scripts no compression, so a Russian line of 109 bytes took 110.

| option | verdict |
|---|---|
| Ship six models | 1.7 MB in every handset, and it needs six corpora of chat that may be shipped, which we did not find. It serves no seventh language, and no dialect |
| **Learn from the steward's sample at the founding** | Chosen. The charter grows by 290 kB, which a pocket handset reads in place. It cannot be changed later: an amendment of that size would take hours of every relay's airtime |

The trainer was made for 20 MB read once, and we first guessed that a small sample would be over-fitted. It was under-trained. Mean whole bytes for 800 unseen lines:

| passes, rate, least count of a familiar clue | Spanish, 20 kB | 200 kB | Hindi, 20 kB | 200 kB |
|---|--:|--:|--:|--:|
| 1, 0.01, 1 (as it was) | 24.8 | 18.7 | 21.0 | 13.0 |
| 1, 0.01, 3 | 24.8 | 18.7 | 20.8 | 13.0 |
| 4, 0.01, 6 | 21.3 | 16.8 | 15.9 | 10.0 |
| 4, 0.04, 3 | 20.2 | 16.1 | 14.1 | 8.8 |
| 4, 0.08, 3 | 20.2 | 16.1 | 13.8 | 8.6 |
| **8, 0.04, 6** | 19.7 | 16.0 | 13.5 | 8.6 |

Those two languages chose the settings, and the other four below did not. No sample was real chat.
The clues now count characters, where they counted bytes, so that six of them reach back as far in any script. That was not measured by itself. It leaves the built-in model as it was on ASCII: 16.90 bytes.

## Six languages

| mean bytes of 800 lines that the sample lacks | as written | English model | sample of 20 kB | of 200 kB |
|---|--:|--:|--:|--:|
| Spanish | 55 | 35 | 19 | 16 |
| German | 71 | 48 | 25 | 20 |
| Russian | 109 | 110 | 28 | 21 |
| Chinese | 129 | 129 | 61 | 54 |
| Hindi | 87 | 88 | 13 | 8 |
| Arabic | 59 | 60 | 14 | 9 |

The lines are sayings and verse from Debian's `fortunes` packages. The last two rows are LibreOffice's messages, which repeat themselves more than texts do. English texts take 17 bytes. Learning takes seconds, or a minute for 20 MB.
