# 347. A text was on its way with no modem
**State:** fixed. Found by a model, testing texts on real processes.

## How it showed
`harrow sent` said so for two hours, with the modem unplugged.

## Cause
The flag meant that the mesh had the text. Only the page allowed for that.

## Fix
The API clears it while the modem is silent.

## Tests
`no_text_is_on_its_way_while_the_modem_is_unplugged`.
