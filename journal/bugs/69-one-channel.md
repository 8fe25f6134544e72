# 69. A market day on one channel no longer clears by its scenario's end
**State:** open. No one change was found to be its cause.

## How it showed
`market-day-one-channel --seed 901` left 159 to 396 payments and over 3,000 texts at 36 hours, where c985e28 left none and 102.
