# A deploy waited for an overload on a fleet with no requests

- **Found by:** a model that ran `TestShardLeaderLostWithEachFollower` on busy cores. Three minutes after the last request, with every process started,
  the deploy was still "waiting for room, since the fleet is overloaded".
- **Cause:** With no recent requests, a machine takes its usual queueing for the present one. That figure fades only once its count of requests has
  decayed to one, which took minutes. Other programs kept the host busy, so both signs of overload held.
- **Fix:** A machine that has had no request and no call for 5 s is not overloaded.
- **Test:** `TestAMachineWithNoRequestsIsNotOverloaded`.
