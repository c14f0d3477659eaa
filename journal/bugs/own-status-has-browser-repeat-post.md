# A handler's own 408 or 421 had browsers send a POST again

- **Found by:** a model that followed a tester's lead.
- **How it showed:** A handler did its work for a `POST` without a key, and then answered 408 or 421, as one does that passes on another service's status. With no fault,
  Chromium ran it three times for 408 and twice for 421. Node's `fetch` ran it twice for 421. Ten other statuses ran once.
- **Cause:** Those statuses say that the request has not run. The gateway replaced only a handler's 503.
- **Fix:** They are sent as 400, with `Placewell-Handler-Status`. So is 417, after which HTTP tells a client to repeat its request without `Expect`, though we did not see curl do so.
  A `GET`, a `HEAD` and a keyed request keep their status, since a repeat does them no harm.
- **Not taken:** A 500 would count a client's slow upload against a release.
- **Cost:** A client that looks for one of those statuses must read the header.
- **Test:** `TestAHandlersStatusHasNoClientRepeatAnUnkeyedWrite`.
