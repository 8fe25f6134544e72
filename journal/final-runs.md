# The runs for 0.6.0

**The question.** How does the release do at full size, in valleys that nothing was tuned on, beside the earlier versions? That is 69 whole days with real signatures, each 15 to 40 minutes of a core, and the swarm in every mode.
One machine would need most of the release's day for it, so they were played side by side on eleven more, of eight cores each.
