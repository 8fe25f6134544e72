# Pairing a phone

**The problem.** A handset's pages answered only on 127.0.0.1, behind a token in its folder, and a stall's code named the stall's own random port.
No phone could open either. The handset has no screen and no button. Nothing here was a matter of figures, and no real phone has been tried.

| question | chosen | not chosen |
|---|---|---|
| Where do the pages live? | `http://192.168.72.1` on every handset's own network | A name such as `harrow.local`. It needs mDNS or DNS, which phones differ about, and a number needs neither |
| Who can connect? | A socket bound to the access point's interface | Binding to the address alone. Linux answers for an address on every interface |
| What is in the code? | A secret that works once | A lasting one on a label, as on a router. An unpaired phone would have it in its history |
| The only phone is lost | The recovery words pair another | Spare codes on the card, which would be lost with it. A button, which needs more hardware |
| Where does the phone keep its key? | An `HttpOnly` cookie, renewed at each visit | `localStorage`, as on loopback. Safari clears it after a week without a visit, and it holds one key where a phone may use two handsets |
| HTTPS? | No. WPA2 seals the traffic | Nobody will certify that address, and a warning at every visit teaches people to click through. A private authority installed on the phone could sign for any site |

**What it costs.** One address for all handsets makes them one origin to the browser, so any network that the phone joins can serve pages there and be sent the cookie.
The cookie is useless without the handset's Wi-Fi password, but false pages could ask for the recovery words. See [threats.md](../docs/threats.md).
Plain HTTP also denies the pages the camera, notifications and the clipboard API, which is why every code is a link for the phone's own camera.

**The test** gives each phone a Chromium in a network namespace of its own, and each handset a bridge with the same address.
It cannot show how a phone treats a network with no internet, or which browser its camera opens.
