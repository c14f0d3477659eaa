# The Go client holds back one customer for another's refusals (open)

- **Found by:** a tester, which is a model.
- **How it shows:** With the credential in `X-Api-Key`, 109 of the other customers' 125 bookings were never sent.
- **Cause:** `kindOf` counts requests together by method, host, path and `Authorization` alone. A request that was held then competes for the one budget of retries.
- **Test:** `TestOneCustomersRefusalsHoldBackNoOther` is expected to fail.
