# `explain` calls a busy module unused (open)

- **Found by:** a tester, which is a model.
- **How it shows:** Just after a rollback, `explain` said of a busy module that no request had used it lately. It was seen on v0.9.0, and has not been tried since.
- **Cause:** `trafficReasons` says that of any module for which an informed profile has no rate. Why the profile lacked one is not known.
- **Test:** None.
