# Transactions on a crowded counter outlast their limit (open)

- **Found by:** a tester, which is a model.
- **How it shows:** With 12,000 transactions on one nearly sold-out counter, `Atomically` took up to 21 s. It was seen on v0.9.0, and has not been tried since.
- **Cause:** It is not known.
- **Test:** None.
