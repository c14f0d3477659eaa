# A server took a short link for a long one, and delayed its replies

- **Found by:** a model reading [the shorter handshake](../idle-class.md#what-grows-with-the-fleet).
- **How it showed:** On loopback, on a shared host, the median of 50 connections' round trips at the server rose from 14 to 353 µs. A reply waits for up to two round trips to share a packet, and should not wait at all on a link of under 150 µs.
- **Cause:** Each end took the round trip from TCP as the connection opened. Without bare acknowledgements, each of the server's samples included the client's cryptography, and any pause of a version that was starting.
- **Fix:** The client's first sample is answered by the kernel, so it is true. The greeting now carries it.
- **Test:** `TestAServerTakesItsLinkForNoLongerThanItsClientDoes`.
- **Figures that it touched:** Runs from c709b111 until this fix may have had fewer packets, and slower remote calls, than the code now has. They were not repeated for this entry.
