# A hot key shuts out the other keys of its route (open)

- **Found by:** a tester, which is a model.
- **How it shows:** Beside 70 requests a second for a record that takes 50, three quarters of ten a second for other records were refused.
- **Cause:** The route's common line is limited first, and keeps the queue too short for `hotspots.observe` to suspect the key.
- **Test:** `TestAHotKeyThatIsMostOfItsRouteShutsOutNoOther` is expected to fail.
