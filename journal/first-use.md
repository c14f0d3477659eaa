# Following the guides, with wrong input

A model followed the README and each guide from outside the checkout, and typed what a newcomer might. The end-to-end tests
already ran every documented procedure. What they missed was each command's answer in a state that no test had stopped in.

| tried | got | cause |
| --- | --- | --- |
| `status` before `bootstrap` | Running managers were "unreachable", with advice to check the network | Silence was inferred from an empty member list, which an empty replica has too |
| `deploy` with no machine | "planning", for as long as it waited | A reason that came within a second of the last line was dropped, and it never came again |
| `deploy --id X` again, with other settings | By the code: "done", with the old settings serving | Only the binary was compared |
| `lookup '"k1"'`, copied from a request | "nothing has run", of a request that had | The gateway unquotes a key, and the command did not |
| `logs -f -n 0` | Every old line | With no line fetched, there was no place to go on from |
| `init --managers "a:7400, b:7400"` | Credentials with a space in a host's name | Only the colon was checked |
| `timeout = "5s"` in settings | An error, while `timeout = 5` was 5 ns | TOML has no durations |

A bare number is still nanoseconds. Refusing it would be safer, but it was the only way to give a duration.

## An address in use

One end-to-end run had failed because a gateway's address was in use. The guess then was that two tests had drawn the same
random block of addresses, and blocks were made distinct. With about a dozen draws from 32,512 that happens in one run of 500.

There is a likelier way. Members' addresses were distinct, but every gateway used port 8080, and on Linux a listener on
*every* address of a port shuts out all listeners on one. Anything on `:8080` will do, such as a node with its default flags.
`placewell up --http :8080` failed in this way against its own other gateways, with the same message. That also broke the advice
to "choose another address with --http", which moved only the first gateway. Local clusters now use 7480. Which of the two caused the
one failure cannot be told any more.

## Files as people save them

24 variants of a settings file, 50 of a workload and 30 of a credential were tried: other encodings, line ends, stray spaces,
numbers as text. None was misread, and each rejection named its cause.
