# calendar-miscounts-its-seven-days

**Found by** a model reading the code against the manual. With every clock set forward, records could go early within the seven days. And after a long outage they could stay for far longer.

**Cause.** There were three. Days spent making up for an outage vouched for any later jump. A new shard began from its wall clock, though its records came from elsewhere.
And a leader that did not know the time yet began the seven days again.

**Fix.** The calendar believes only the lead that the wall clock has had throughout. A new shard begins from its giver's date. An unknown time changes nothing but the count.

**Cost.** One more number in the head row, while the calendar is behind.

**Test.** `TestTheDaysAfterAnOutageDoNotVouchForAWrongClock`, `TestANewShardTakesItsCalendarFromItsGiver` and `TestANewLeaderDoesNotStartTheSevenDaysAgain`.
