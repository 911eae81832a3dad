# W149: further attendees were called duplicates in a sorted or partitioned table

**Found by** an independent tester of the clients. 1% of the bookings had a second attendee. In the order of the ids, the summary gave only their count. Partitioned or sorted by the ticket, it called 291 people duplicates, and so it did if the first attendees had booked in a presale.

**Cause.** The [test for a batch](bug-w115-valid-rows-called-duplicates.md#numbered-attendees) counted any two neighbouring rows of different groups. Any layout that gathers those groups passed it, and so did neighbouring originals.

**Fix.** That test now only selects the suspects, and `RepeatBatch` needs evidence that no sorting produces.

| Id | Evidence |
|---|---|
| A counter | Most repeats, which are the rows with the higher ids, have consecutive ids, and few follow an original. The ids are read from the files |
| Random | Runs of rows occur twice in the same order; or one run has most repeats, and their originals are scattered over the same file |

**Rejected.** Positions alone for a counter: in a table that is partitioned by day, the attendees who register on the next day end each partition as an ordered run.
Differences of the ids' codes: a dictionary's codes are in no order, and the driver does not know which columns have one.

**Test.** `RepeatBatchCommandTest`, with both kinds of id.

**Cost.** A key whose repeats lie together and differ in a counter takes one pass over the files of up to 256 groups. A batch gets only its count if its ids have irregular gaps, if one of those files is lost, or if it has random ids and repeats scattered rows of another file.

**Left.** Attendees who were added as one batch. Under random ids, also a presale whose second attendees came later and in the same order, if the table is sorted by the ticket.

[W157](bug-w157-round-robin-attendees-called-duplicates.md) has since removed this inference.
