# An embedded struct's `Rest` took the fields of the struct around it

- **Found by:** a model testing the core. An old build assigned one customer's embedded `Address` to another, and a credit that only the new build declares went with it.
- **Cause:** A struct with no `Rest` borrowed that of a struct which it embeds.
- **Fix:** A table whose type embeds a struct with a `Rest` stops the program at start-up. The error says how to declare the same stored fields.
- **An option that lost:** Ignoring the embedded `Rest`. Embedded fields are stored flat, so a record is the same whether a later build added `Zip` to the address or to the customer.
  In the first history the field must move with the address, and in the second it must stay.
- **Cost:** Such a program must be changed before it builds with this library. Its records need no change.
- **Test:** `TestAStructWithARestCannotBeEmbedded`.
