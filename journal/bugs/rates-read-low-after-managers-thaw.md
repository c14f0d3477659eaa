# Rates read low after the managers were frozen (open)

- **Found by:** a tester, which is a model.
- **How it shows:** The dashboard's rates were low for 20 s after the managers thawed. It was seen on v0.9.0, and has not been tried since.
- **Cause:** It is not known.
- **Test:** None.
