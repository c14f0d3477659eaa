# Certificates prove a role, and machines join with a token

## The problem

Every link is mutual TLS, a user's module must not be able to pass as a manager, and starting 600 machines must not need 600
hand-made files.

## Options

Nothing here was measured; the choice is about who can do what.

- **One shared certificate.** Simplest, but any module could then deploy code or give orders.
- **Certificates that name addresses**, as on the web. Every replaced machine, proxy or changed port needs a new one, and an address
  says nothing about what its holder may do.
- **Certificates that name a role and a member**, signed by the managers. A client asks for the server name `manager.placewell.internal`,
  so the standard library's own verification checks the role, with no custom callback. Chosen.

A node or a store starts with a join token: a role and an expiry under an HMAC of the signing key. Any manager can check it alone, so
joining needs no leader, no log entry and no state, and works before the cluster is bootstrapped. The machine makes its own key and
keeps the certificate, so it can restart while the managers are away. Processes get a separate certificate with the role `process`.

## Revocation

A machine that had been removed booted from its disk with no token, rejoined, and read data written since. The fix had to end open
connections too, let a new machine take the old name, and add nothing to a call. These options were weighed, and none was measured.

| Option | Why it lost or won |
| --- | --- |
| Certificates that last minutes, and are not renewed | Members could not restart while the managers were away, and open connections would stay. |
| A list of serial numbers | Any manager renews a certificate without the log, so nobody knows a machine's serial numbers. It is used for operators, whose certificates are never renewed. |
| A name, with the time of revocation | A manager whose date is ahead signs certificates that outlive the revocation. |
| A name, with a count of its revocations | Chosen. A join gets the present count as its generation, and a renewal keeps it. No clock is read, and lists merge by taking the larger count. |

The list is read when a connection opens, and the open connections are walked when it grows. The path of a call has no new instruction.
Managers, stores and nodes save the list, so it holds after a restart with no manager.

## Dates

A certificate used to start two days before it was signed. A node that joined while the managers' date was 10 days ahead therefore held one
that was not yet valid once the date was corrected, and only age led to a renewal. Certificates now start at the cluster's founding, which
removes the cause. A member also trades its token for a new certificate whenever the one on its disk is not valid, which mends those
that v0.5.0 signed.

## What it does not do

- The managers' signing key cannot be revoked. The remedy is a new cluster from a backup.
- A manager that was down during a revocation accepts the credential until the leader reaches it. So does a store, if no manager
  answers it at its start.
- A process that was built with v0.5.0's library does not check its peers against the list. Its node and the stores do.
- A store's list is believed, so that restoring the managers from an old backup undoes no revocation. A stolen store key could
  therefore revoke others, but it could already destroy a shard.
- Processes run as the node's user, so a hostile module could read the node's key from disk. That gives it a node's rights, not a
  manager's or an operator's. Placewell is not a sandbox for untrusted code.
