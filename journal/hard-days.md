# Hard days: which designs hold at full size

## The question for more machines

A whole hard day takes about half an hour of one core when 32 share a cache, and luck moves its p99 twofold. So the runs on 32 cores stopped at 11:00 or noon,
with one luck, and such a run has made a harmful change look good before. They leave two questions, each for one batch of runs on more machines:

1. How does the main job run at full size, to the end and over three lucks, with each finished design by itself?
2. Where do the limits of the merged system lie: which full-sized days drain, with real signatures, in valleys that nothing was tuned on?
