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

## What it does not do

- There is no revocation. A lost machine's certificate is good for up to 90 days, and it can renew itself. The remedy is a new cluster
  from a backup.
- Processes run as the node's user, so a hostile module could read the node's key from disk. That gives it a node's rights, not a
  manager's or an operator's. Placewell is not a sandbox for untrusted code.
