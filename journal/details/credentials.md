# Credentials: the details

The manual had these passages until `c0075c3a`, and now gives only what a user must know of them. They are not kept up to date.

## The audit log

Every command that changes the cluster or reads its data gets an entry in the managers' state. An admin can list them:

    $ placewell audit --since 24h
    TIME                  ROLE      NAME  RESULT  COMMAND                        ASKED
    2027-01-08T09:14:02Z  deployer  ci    done    deploy --commit=4f2a91c ./app  read the settings; upload a binary; deploy binary 9c1e07b2d4aa
    2027-01-08T11:40:57Z  admin     ann   failed  drain machine9                 drain "machine9"

The role and name are the credential's, and the time is the leading manager's. The command and its result are the client's own words. A result of `-` means that it
still runs, was killed, or has not said.

The last column comes from the servers, so it holds for any client. A manager, store server or node has each request logged before it carries that out. It names no setting's value and
no record's key. With `--json`, each request has its time. Deploys, rollbacks, revocations and changes of placement are listed every time, and a repeat of another request at most once a minute.

A command does not start until its entry is durable. The exceptions must work while the managers cannot log: `bootstrap`, `recover`,
`restore managers`, `backup managers`, `backup store`, `logs` and `profile`. If the managers cannot log one within 3 s, it says so and goes on. It is then logged when it ends, and warns if that fails.
A store server, a node or a manager's replica waits for the managers for 1 s. It then saves the request on its own disk, serves it, and reports it when they
are back. It refuses a request that it cannot save, and reserves 64 KiB for them in case its disk fills. An argument that looks like a file's contents is left out of the
entry, and the others are stored encrypted.

The log keeps the last 100,000 entries, and is part of the managers' backup. The leading manager also prints each entry, without the arguments, so collect its output if you
need the entries that a restore would lose.
