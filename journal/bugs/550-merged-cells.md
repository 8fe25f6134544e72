# 550. A workbook's merged cells were read as blank
**State:** fixed. **Found by** a model, testing the founding.

**How it showed.** A limit and a household were merged over a family's rows. The second member was founded with no limit, and on a handset of her own.

**Cause.** Only the first part of a merged cell holds its value.

**Fix.** Any other part is refused in a column that is read. Filling it in would be a guess: a merged balance or limit may be the family's total.

**Test.** `a_cell_that_is_merged_over_two_members…` failed before.

**The same elsewhere.** A heading's unit in brackets was passed over, so `Limit (pence)` gave limits a hundred times too high. Such units are now refused:
`a_heading_that_gives_sums_another_scale…` failed before. They are a list of words, since a currency can have any name.
