# 306. Ordinary sheets were refused with the wrong advice
**State:** fixed. Found by a model, testing the founding in a browser.
## How it showed
A title of two cells, the headings `Member` and `Firstname`, and a village in other capitals were refused. A footnote, a bare total and a remark got advice that did not fit. An empty `survey.csv` was taken as a survey with no links.
## Cause
The headings were the first row of two cells, and were matched word for word. Only the import gave villages the map's spelling.
## Fix
The headings are the row that fits best. A row above them is a title unless it has the shape of a row below. A refused line that may be a note or a total says so. A scenario's table needs its headings.
## Tests
`a_title_may_have_several_cells_and_a_member_is_no_title`, `names_are_found_under_their_usual_headings`, `a_refusal_names_a_footnote_a_total_or_a_remark`, `a_plan_takes_the_maps_capitals_and_opens_again_whatever_its_notes_hold` in `crates/founding/tests/untidy_sheets.rs`.
## Cost
None.
## Other options
Leaving out a footnote would also leave out a member of whom only the name was filled in.
