# No control moves under a finger

On a sale's page, "Order in hand" replaced the code, and *Cancel this sale* moved to where *Next customer* had been. Every list that news can change has the same fault.

| option | result |
|---|---|
| Lay each page out so that nothing moves | Right for what is tapped without looking, and done for the keypad and *Next customer*. A list of tickets has to move |
| Hold redrawing while a finger is down | Too late: the page changes between the glance and the touch |
| Ask before each act | It slows every sale, and does not stop a tap that opens the wrong ticket |
| **A control that a refresh has moved or added takes no tap for 0.7 s** | One rule, in the shell, for every page |

A control is known by its link or label and its place, so one that is drawn again where it was goes on working. Changes that the user makes, such as opening a page or typing a name, are not held.
The cost is a lost tap now and then, in a rush. The 0.7 s is an estimate of reaction time, and was not tried on people.

Drafts had a like choice. A lock wiped them, so that a housemate could not read them. Keeping them on the handset would lose them just when the Wi-Fi is down.
So the browser keeps them, sealed with a key that comes with the member's session.
