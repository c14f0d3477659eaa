# A full disk slowed the expiry that would have freed it

- **Found by:** a model reading the code.
- **Cause:** A walk saves its place every 5 s. The full shard refused that write, which ended the walker, and the next pass began at the old place.
- **Fix:** A walk goes on when its place is refused for lack of room.
- **Test:** `TestAFullDiskDoesNotSlowAWalk`.
