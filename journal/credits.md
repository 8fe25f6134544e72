# Spending what another ward has paid

**The problem.** Four payments in five cross wards. The payee's witnesses have not seen them, and must before the money is spent.

**Pushed or pulled?** Only pulling was built, since a count of the reference day settled it. Pushing sends each of 900 certificates to four
more wards, which is more airtime than the payments themselves. But only 1,838 of 25,000 payments go beyond their payer's own limit,
all by 80 stallholders, and if each shows only the largest taking that they have not yet shown, at most 615 certificates cover them.
So a handset shows evidence when a payment needs it, just ahead of the order.

That is still dear: 21% of relay airtime in the first hour, when those stallholders have taken little, and 4 to 9% later.
A certificate that one stallholder shows also proves takings of others in the same ward, who could overhear that and not show theirs. By a count of one day's 257 showings that would save 14%, and it was not built.

**A credit must outlive the payee's handset.** The payer's ward has the certificate, so a blank handset could fetch them all: for the cheese
stall, hundreds of frames. Instead five witnesses sign one *statement* of all that their ward has paid a member. Witnesses differ by what is
in flight, so it gives a least and a most, and a witness that cannot sign widens them. A statement and certificates are never added:
a ward's payments count as the greater of the two, which is why nothing can count twice.

**A restored handset** cannot tell that it was restored, so every start is treated as one. It puts a random mark in its next order, so that an
old certificate for the same sum cannot pass for a new purchase, and settles one number before it trusts its books.
The price was a tour and five statements for each start, until [restarts.md](restarts.md). A blank handset's first payment took 294 to 509 s in three runs of the demo, against
a target of 300. Most of that is the radio earning back airtime that it must assume it has spent.
