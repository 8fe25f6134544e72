# Texts that waited hours at half-idle relays

**Problem.** A tenth of the texts written while a market trades took over an hour and a half. Most waited at relays that kept 40% of the hour for a rush, and said nothing of their queues.
