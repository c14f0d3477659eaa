# The shipped HAProxy file left its worker running as root

Seen by a model testing credentials and roles. Debian's unit leaves it to the file to give up root, and the shipped one replaced Debian's.
It now names the user and group `haproxy`. There is no cost.

Test: `TestHAProxyDoesNotServeAsRoot`.
